#include <gtest/gtest.h>

#include <array>
#include <map>

#include "model/limits.h"
#include "placement/problem.h"
#include "protocol/batch.h"

namespace myelin {
namespace {

TEST(BatchTicks, NeverHoldBackWhatTheTargetNeedsNext) {
  for (Tick reach = 1; reach <= kMaxDelay + 1; ++reach) {
    EXPECT_GE(batch_ticks(reach), 1) << reach;
    EXPECT_LE(batch_ticks(reach), std::min(reach, kLongestBatch)) << reach;
  }
}

TEST(BatchTicks, AreTwoThirdsOfTheReach) {
  for (const auto& [reach, batch] :
       std::map<Tick, Tick>{{1, 1}, {2, 1}, {3, 2}, {4, 2}, {6, 4}, {8, 5}, {15, 10}, {21, 14}, {256, 16}}) {
    EXPECT_EQ(batch_ticks(reach), batch) << reach;
  }
}

TEST(BatchTicks, AreFewerInALoopThatCannotAffordThem) {
  const auto batch = [](const Link& link, double one_way_ms, double cores = 0) {
    return cadence_of(link, one_way_ms, 2, cores >= heavy_cores({1, 1, cores})).batch;
  };
  const Link in_loop{.reach = 4, .reach_back = 4};
  EXPECT_EQ(batch(in_loop, 2), 2);
  EXPECT_EQ(batch(in_loop, 3), 1);
  EXPECT_EQ(batch(in_loop, 50), 1);
  EXPECT_EQ(batch(Link{.reach = 4, .reach_back = 12}, 3), 2);
  EXPECT_EQ(batch(Link{.reach = 4}, 50), 2);
  // A module of three cores takes most of a tick.
  EXPECT_EQ(batch(Link{.reach = 3}, 1, 3), 1);
  EXPECT_EQ(batch(Link{.reach = 6}, 1, 3), 4);
}

TEST(Cadence, EqualModulesAreNotHeavyHoweverSlowTheirMachines) {
  EXPECT_GT(heavy_cores({2.1, 2.6, 3.1}), 3.1);
  EXPECT_GT(heavy_cores({0.1, 0.1, 1.5}), 1.5);
  EXPECT_LT(heavy_cores({1.5, 2.1, 6}), 6);
}

TEST(Cadence, ATimetableHasItsDeparturesInEveryThreeTicks) {
  const auto ends = [](Tick departures) {
    const Cadence cadence = cadence_of(Link{.reach = 3}, 1, departures);
    return std::array{cadence.due_at(30), cadence.due_at(31), cadence.due_at(32)};
  };
  EXPECT_EQ(ends(1), (std::array<Tick, 3>{33, 33, 33}));
  EXPECT_EQ(ends(2), (std::array<Tick, 3>{32, 32, 33}));
  EXPECT_EQ(ends(3), (std::array<Tick, 3>{31, 32, 33}));
}

}  // namespace
}  // namespace myelin
