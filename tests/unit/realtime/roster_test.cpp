#include "realtime/roster.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace myelin {
namespace {

struct Workshop {
  // Returns the time of the slowest seat, before the roster is revised.
  double revise(Roster& roster) {
    std::vector<double> times(costs.size(), -1);
    double longest = 0;
    for (unsigned seat = 0; seat < roster.seats(); ++seat) {
      double time = 0;
      for (const std::uint32_t share : roster.shares_of(seat)) {
        EXPECT_EQ(times.at(share), -1) << "it has two seats";
        time += costs[share] * slowness[seat];
        times[share] = costs[share] * slowness[seat] * (1 + noise * (random() * 0x1p-31 - 1));
      }
      longest = std::max(longest, time);
    }
    EXPECT_EQ(std::ranges::count(times, -1), 0);
    roster.revise(times);
    return longest;
  }
  double settle(Roster& roster) {
    for (int revision = 0; revision < 30; ++revision) revise(roster);
    return revise(roster);
  }

  std::vector<double> costs;
  std::vector<double> slowness;
  double noise = 0.01;
  std::mt19937 random{1};
};

TEST(Roster, EvensOutSharesOfUnevenWork) {
  Workshop shop{std::vector(28, 10.0), std::vector(7, 1.0)};
  std::fill_n(shop.costs.begin() + 8, 4, 20);
  Roster roster(28, 7);
  EXPECT_EQ(shop.revise(roster), 80);
  EXPECT_EQ(shop.settle(roster), 50);
}

TEST(Roster, GivesTheLongSharesToTheQuickCoresAndFollowsThose) {
  Workshop shop{std::vector(28, 10.0), std::vector(28, 1.4)};
  for (const std::size_t share : {7, 17, 19, 21}) shop.costs[share] = 14;
  Roster roster(28, 28);
  for (const std::size_t first_quick : {1, 10, 22}) {
    std::ranges::fill(shop.slowness, 1.4);
    std::fill_n(shop.slowness.begin() + first_quick, 6, 1);
    EXPECT_NEAR(shop.settle(roster), 14, 1e-9) << first_quick;
  }
}

TEST(Roster, SparesAVerySlowCoreAndUsesItAgainOnceItHasRecovered) {
  Workshop shop{std::vector(12, 10.0), {1, 1, 10, 1}};
  Roster roster(12, 4);
  int slow_revisions = 0;
  for (int revision = 0; revision < 200; ++revision) slow_revisions += shop.revise(roster) > 50 ? 1 : 0;
  EXPECT_LT(slow_revisions, 20);
  shop.slowness[2] = 1;
  shop.settle(roster);
  EXPECT_EQ(shop.settle(roster), 30);
}

TEST(Roster, MovesNothingForNoise) {
  Workshop shop{std::vector(28, 10.0), std::vector(28, 1.0), 0.02};
  Roster roster(28, 28);
  shop.settle(roster);
  for (unsigned seat = 1; seat < 28; ++seat) EXPECT_EQ(roster.shares_of(seat), std::vector{seat});
}

}  // namespace
}  // namespace myelin
