#include "node/tail_memory.h"

#include <gtest/gtest.h>

#include "base/errors.h"
#include "sim/world/world.h"
#include "unit/protocol/example.h"

namespace myelin {
namespace {

constexpr std::size_t kMB = 1 << 20;

struct Idle final : Actor {
  void receive(Peer /*from*/, ByteView /*message*/) override {}
  void disconnected(Peer /*peer*/) override {}
  Nanos poll() override { return kNever; }
};

TEST(TailMemory, HasRoomForWhatWasPlannedAndAQuarterOfTheRest) {
  myelin::Setup setup = testing::example_setup();
  setup.plan.bytes.assign(2, 40 * kMB);
  for (NodeSpec& node : setup.nodes) node.host = node.name;
  sim::World world(1, 1);
  world[0].memory = 120 * kMB;
  world[0].start([](Host& /*host*/) { return std::make_unique<Idle>(); });
  RunContext context(world[0], 0, std::make_shared<Blueprint>(std::move(setup)));
  TailMemory memory(context);

  EXPECT_FALSE(memory.is_short(19 * kMB, 0));
  EXPECT_TRUE(memory.is_short(21 * kMB, 0));
  EXPECT_FALSE(memory.is_short(49 * kMB, 30 * kMB));
  EXPECT_TRUE(memory.is_short(51 * kMB, 30 * kMB));
  EXPECT_TRUE(memory.is_short(61 * kMB, 61 * kMB)) << "the module fires more than was planned";

  std::shared_ptr<void> claim = context.claimed_memory->claim(0, 20 * kMB);
  EXPECT_TRUE(memory.is_short(19 * kMB, 0));
  EXPECT_THROW(context.claimed_memory->claim(1, 20 * kMB), RunError);
  claim.reset();
  EXPECT_NO_THROW(context.claimed_memory->claim(1, 20 * kMB));
}

}  // namespace
}  // namespace myelin
