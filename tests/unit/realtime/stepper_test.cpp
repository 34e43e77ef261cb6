#include "realtime/stepper.h"

#include <gmock/gmock.h>

#include "model/load.h"

namespace myelin {
namespace {

// Touching it takes a virtual machine longer than a block lasts.
TEST(Stepper, AsksForALargeCheckpointsMemorySeveralBlocksAheadAndUsesIt) {
  myelin::Setup setup{.id = 1, .numerics = kNumericsVersion, .model = parse_model(R"(
      [[module]]
      name = "small"
      population = [{ name = "p", size = 1, cell = "IF_curr_exp" }]
      [[module]]
      name = "large"
      population = [{ name = "p", size = 300000, cell = "IF_curr_exp" }])")};
  setup.nodes = {{.name = "here"}, {.name = "there"}};
  setup.plan = {.homes = std::vector<Homes>(2, {0, 1}), .work = {0, 1}};
  setup.options = {.end = 1'000'000};
  Stepper stepper(std::make_shared<Blueprint>(std::move(setup)), 1, 1);
  Serial serial;
  stepper.load(Checkpoint{1}, serial);
  std::vector<Tick> asked_at;
  const std::uint8_t* room = nullptr;
  while (!stepper.checkpoint) {
    for (const std::size_t bytes : stepper.upcoming_rooms()) {
      asked_at.push_back(stepper.tick());
      room = stepper.rooms.emplace_back(bytes).data();
    }
    stepper.run(stepper.tick() + kBlockTicks);
    stepper.close_block();
  }
  EXPECT_THAT(asked_at, ::testing::ElementsAre(stepper.tick() - 4 * kBlockTicks));
  EXPECT_EQ(stepper.checkpoint->state.data(), room);
}

}  // namespace
}  // namespace myelin
