// What a move costs, and what the record waits for, with one module on the production nodes.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "engine/engine.h"
#include "model/load.h"
#include "sim/growth/brains.h"
#include "store/layout.h"

namespace myelin::sim {
namespace {

// Its keepers are nodes 0 and 1.
class OneModule : public Brains {
 public:
  explicit OneModule(const RunOptions& options)
      : Brains(setup_with(options), {.compute = 20 * kMicrosecond}) {
    client().commands().open(true);
    run_to(1000);
  }

  void run_to(Tick tick) {
    EXPECT_TRUE(world.run_until([&] { return saved() > tick; }, tick * kTickLength + kSecond));
  }
  const Placement& placement() const { return view().placement(); }
  std::size_t chunks_on(NodeId node) {
    std::size_t chunks = 0;
    for (Tick tick = 0; tick < saved(); tick += kChunkTicks)
      chunks += world[node].files().exists(layout::chunk(setup->id, 0, tick)) ? 1 : 0;
    return chunks;
  }
  Tick most_unsaved_for(Nanos time) {
    Tick most = 0;
    for (const Nanos end = world.now() + time; world.now() < end; world.run_for(kMillisecond))
      most = std::max(most, unsaved_ticks());
    return most;
  }

 private:
  static std::shared_ptr<const myelin::Setup> setup_with(const RunOptions& options) {
    myelin::Setup setup{.id = 1, .numerics = kNumericsVersion, .model = parse_model(R"(
[[module]]
name = "m"
population = [{name = "p", size = 500, cell = "IF_curr_exp", params = {i_offset = {uniform = [0.8, 2.0]}}}]
)")};
    setup.options = options;
    setup.options.end = 100'000;
    for (NodeId node = 0; node < 7; ++node)
      setup.nodes.push_back({.name = fmt::format("n{}", node), .threads = 2, .machine = node});
    setup.plan.homes = {{0, 1}};
    setup.plan.work = {0.1};
    setup.plan.bytes = {1e7};
    setup.plan.members = {4, 5, 6};
    return std::make_shared<myelin::Setup>(std::move(setup));
  }
};

TEST(Moves, EachTakesUnderASecondAtAnyAgeAndLeavesTheRecordWhereItIs) {
  OneModule run({.random_moves = kSecond});
  const auto moves = [&] {
    const Placement& now = run.placement();
    return now.computer(0, 0) != now.bound_for(0, 0) || now.computer(0, 1) != now.bound_for(0, 1);
  };
  int count = 0;
  for (; run.saved() < 10 * kChunkTicks; ++count) {
    ASSERT_TRUE(run.world.run_until(moves, 20 * kSecond));
    ASSERT_TRUE(run.world.run_until(std::not_fn(moves), kSecond));
  }
  EXPECT_GT(count, 10);
  EXPECT_EQ(run.view().progress().totals.overrun_ticks, 0);
  EXPECT_EQ(run.placement().staying(0), (Homes{0, 1}));
  for (const NodeId keeper : {0, 1}) EXPECT_GE(run.chunks_on(keeper), 9);
  for (NodeId guest = 2; guest < 7; ++guest) EXPECT_EQ(run.chunks_on(guest), 0);
}

TEST(Moves, APauseOfFiveSecondsHasNobodyCopyALongPastButALossDoes) {
  OneModule run({});
  run.run_to(10 * kChunkTicks);
  run.world[0].pause();
  run.world.run_for(5 * kSecond);
  const NodeId substitute = run.placement().staying(0)[0];
  ASSERT_NE(substitute, 0);
  run.world[0].resume();
  run.world.run_for(10 * kSecond);
  EXPECT_TRUE(run.placement().held_only_by(0, 0, 1));
  EXPECT_LE(run.chunks_on(substitute), 4);

  run.world[0].lose_power();
  run.world.run_for(12 * kSecond);
  EXPECT_GE(run.chunks_on(run.placement().staying(0)[0]), run.saved() / kChunkTicks - 1);
}

TEST(ThirdDisk, TheRecordWaitsForNoHoldersDisk) {
  for (const NodeId slow : {0, 1}) {
    OneModule with({.reserves = true});
    OneModule without({});
    for (OneModule* run : {&with, &without}) run->world[slow].speed.sync = 150 * kMillisecond;
    EXPECT_LT(with.most_unsaved_for(3 * kSecond), kHealthySavingLag);
    EXPECT_GT(without.most_unsaved_for(3 * kSecond), kHealthySavingLag);
  }
}

TEST(ThirdDisk, NorForAHolderThatIsPaused) {
  for (const NodeId paused : {0, 1}) {
    for (Nanos phase = 0; phase < kBlockTicks * kTickLength; phase += 8 * kMillisecond) {
      OneModule run({.reserves = true});
      run.world.run_for(phase);
      run.world[paused].pause();
      EXPECT_LT(run.most_unsaved_for(2 * kSecond), kHealthySavingLag);
    }
  }
}

TEST(ThirdDisk, ItSyncsEverySecondBlockWhileNothingWaitsForIt) {
  OneModule run({.reserves = true});
  const Disk& disk = run.world[run.placement().reserve(0)].files();
  const std::uint64_t before = disk.syncs();
  run.world.run_for(100 * kBlockTicks * kTickLength);
  EXPECT_NEAR(static_cast<double>(disk.syncs() - before), 50, 5);
}

TEST(ThirdDisk, ItWritesNoChunksAndGoesWithTheRun) {
  OneModule run({.reserves = true});
  run.run_to(3 * kChunkTicks);
  ASSERT_EQ(run.placement().extras(0).size(), 1);
  EXPECT_EQ(run.chunks_on(run.placement().reserve(0)), 0);
  run.client().commands().stop();
  EXPECT_TRUE(run.world.run_until([&] { return run.placement().held_only_by(0, 0, 1); }, kSecond));
}

}  // namespace
}  // namespace myelin::sim
