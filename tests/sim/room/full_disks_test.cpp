// Full disks do not spread to the spares, and what they hold is copied as soon as it would have one copy.
#include <gmock/gmock.h>

#include "sim/room/room.h"

namespace myelin::sim {
namespace {

using testing::ElementsAre;

class FullDisks : public testing::TestWithParam<int> {
 protected:
  static constexpr Tick kEnd = 7 * kChunkTicks + 100;

  static Scenario draw(std::uint64_t seed) {
    Scenario scenario = run_with_chunks(seed, 9, 1, kEnd);
    myelin::Setup setup = *scenario.setup;
    setup.plan.homes = {{3, 4}};
    setup.plan.members = {0, 1, 2};
    scenario.setup = std::make_shared<const myelin::Setup>(std::move(setup));
    return scenario;
  }

  void await_saved(Tick saved) {
    ASSERT_TRUE(site.world().run_until([&] { return site.view().progress().saved >= saved; }, 60 * kSecond));
  }
  std::vector<NodeId> fill_the_holders() {
    std::vector<NodeId> holders = site.view().placement().staying(0);
    for (const NodeId node : holders) site.world()[node].files().full = true;
    return holders;
  }
  std::vector<NodeId> machines_with(Tick chunk) {
    std::vector<NodeId> machines = site.listed();
    std::erase_if(machines, [&](NodeId machine) {
      return std::ranges::count(list_chunks(site.world()[machine].files(), scenario.setup->id)[0], chunk) ==
             0;
    });
    return machines;
  }

  const Scenario scenario = draw(GetParam());
  Site site{static_cast<std::uint64_t>(GetParam()), scenario};
};

TEST_P(FullDisks, SubstitutesTakeOnlyTheTailAlsoAfterTheEnd) {
  site.found(2 * kChunkTicks + 1000);
  fill_the_holders();
  await_saved(5 * kChunkTicks + 1000);
  const std::vector<NodeId> second_pair = fill_the_holders();
  site.await_end();
  site.world().run_for(20 * kSecond);
  EXPECT_EQ(site.view().progress().saved, kEnd);
  EXPECT_THAT(machines_with(0), ElementsAre(3, 4));
  EXPECT_THAT(machines_with(3 * kChunkTicks), testing::UnorderedElementsAreArray(second_pair));
  EXPECT_EQ(std::ssize(read_items(site)), round_up(kEnd, kBlockTicks) / kBlockTicks);
}

TEST_P(FullDisks, ThePastIsCopiedOnceAFullDiskIsLost) {
  site.found(2 * kChunkTicks + 1000);
  fill_the_holders();
  await_saved(3 * kChunkTicks + 1000);
  ASSERT_THAT(machines_with(0), ElementsAre(3, 4));
  site.world()[3].lose_power();
  site.world()[3].files() = Disk(site.world());
  await_saved(6 * kChunkTicks);
  EXPECT_GE(machines_with(0).size(), 2);
}

TEST_P(FullDisks, AFullNodeIsDrainedBesideItsFullTwin) {
  site.folder().options.end = 100 * kEnd;
  site.found(5 * kChunkTicks + 1000);
  fill_the_holders();
  await_saved(7 * kChunkTicks);
  site.begin_drain(3);
  EXPECT_TRUE(
      site.world().run_until([&] { return site.view().placement().find(0, 3) == nullptr; }, 30 * kSecond));
  EXPECT_GE(machines_with(0).size(), 4);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullDisks, testing::Range(0, 4));

}  // namespace
}  // namespace myelin::sim
