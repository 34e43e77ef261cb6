#include "client/cluster/steady_clock.h"

#include <gtest/gtest.h>

namespace myelin::testing {
namespace {

constexpr Nanos kMs = kMillisecond;

// The true clock shows the local time.
TEST(SteadyClock, SlowsDownWhereTheEstimateMovesBack) {
  SteadyClock clock;
  clock.observe({1, 1020 * kMs}, 1000 * kMs, 1020 * kMs);
  EXPECT_EQ(clock.time(1030 * kMs), 1040 * kMs);
  clock.observe({1, 1030 * kMs}, 1030 * kMs, 1030 * kMs);
  EXPECT_EQ(clock.time(1030 * kMs), 1040 * kMs);
  EXPECT_EQ(clock.time(1040 * kMs), 1045 * kMs);
  EXPECT_EQ(clock.time(1060 * kMs), 1060 * kMs);
}

TEST(SteadyClock, ASlowFirstAnswerPutsItLittleAhead) {
  SteadyClock clock;
  clock.observe({1, 3000 * kMs}, 1000 * kMs, 3000 * kMs);
  EXPECT_EQ(clock.time(3000 * kMs), 3025 * kMs);
}

TEST(SteadyClock, ALongWayIsBelievedTheSecondTime) {
  SteadyClock clock;
  clock.observe({1, 1100 * kMs}, 1000 * kMs, 1200 * kMs);
  clock.observe({1, 1300 * kMs}, 1200 * kMs, 1400 * kMs);
  EXPECT_EQ(clock.time(1400 * kMs), 1400 * kMs);
}

TEST(SteadyClock, FollowsANewClockOrOneThatStoodStillAtOnce) {
  SteadyClock clock;
  clock.observe({1, 1000 * kMs}, 1000 * kMs, 1000 * kMs);
  clock.observe({1, 1100 * kMs}, 5000 * kMs, 5000 * kMs);
  EXPECT_EQ(clock.time(5000 * kMs), 1100 * kMs);
  clock.observe({2, 1090 * kMs}, 5000 * kMs, 5000 * kMs);
  EXPECT_EQ(clock.time(5000 * kMs), 1090 * kMs);
}

}  // namespace
}  // namespace myelin::testing
