#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <map>

#include "model/limits.h"
#include "model/load.h"
#include "placement/problem.h"
#include "protocol/turns.h"

namespace myelin {
namespace {

TEST(BatchTicks, NeverHoldBackWhatTheTargetNeedsNext) {
  for (Tick reach = 1; reach <= kMaxDelay + 1; ++reach) {
    EXPECT_GE(batch_ticks(reach), 1) << reach;
    EXPECT_LE(batch_ticks(reach), std::min(reach, kLongestBatch)) << reach;
  }
}

// Each link's, in a ring with those delays.
std::vector<Tick> turns_in_ring(const std::vector<int>& delays, const Plan& plan = {.one_way_ms = 1},
                                bool paced = true) {
  std::string text;
  for (std::size_t module = 0; module < delays.size(); ++module) {
    text += fmt::format(
        "[[module]]\nname = 'm{0}'\npopulation = [{{name = 'p', size = 2, cell = 'IF_curr_exp'}}]\n"
        "[[projection]]\nfrom = 'm{0}'\nto = 'm{1}'\nconnect = 'one_to_one'\nweight = 0.1\ndelay = {2}\n",
        module, (module + 1) % delays.size(), delays[module]);
  }
  return batches_in_turns(Wiring(parse_model(text)), plan, paced);
}

TEST(Turns, AreAsLongAsTheLinksLoopsAllow) {
  using Batches = std::vector<Tick>;
  EXPECT_EQ(turns_in_ring({2, 2}), (Batches{0, 0}));
  EXPECT_EQ(turns_in_ring({2, 2, 2}), (Batches{0, 0, 0}));
  EXPECT_EQ(turns_in_ring({2, 3, 2}), (Batches{0, 2, 0}));
  EXPECT_EQ(turns_in_ring({2, 4, 2}), (Batches{3, 3, 3}));
  EXPECT_EQ(turns_in_ring({2, 3, 8, 1, 40}), (Batches{3, 3, 8, 0, kLongestBatch}));
}

TEST(Turns, AreNotTakenWhereTheyWouldSlowTheRun) {
  const std::vector<Tick> none{0, 0};
  EXPECT_EQ(turns_in_ring({8, 8}, {.one_way_ms = 10}), none);
  EXPECT_EQ(turns_in_ring({8, 8}, {.one_way_ms = 1, .one_sided = true}), none);
  EXPECT_EQ(turns_in_ring({8, 8}, {.work = {1, 3}, .one_way_ms = 1}), none);
  EXPECT_EQ(turns_in_ring({8, 8}, {}, false), none);
}

TEST(Turns, EndWithinABatchAndBetweenTheTwins) {
  for (Tick batch = 2; batch <= kLongestBatch; ++batch) {
    for (Tick first = 0; first < 3 * batch; ++first) {
      const std::array ends{end_of_turn(first, batch, 0), end_of_turn(first, batch, 1)};
      for (const Tick end : ends) EXPECT_TRUE(end > first && end <= first + batch);
      EXPECT_NEAR(2 * std::abs(ends[0] - ends[1]), batch, 1);
    }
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
