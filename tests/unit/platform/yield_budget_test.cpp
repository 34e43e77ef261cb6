#include "platform/posix/yield_budget.h"

#include <gtest/gtest.h>

namespace myelin::posix {
namespace {

// In ten seconds of tasks of 0.1 ms, if others keep the core for so long each time.
double share_away(Nanos kept) {
  YieldBudget budget;
  Nanos away = 0;
  for (Nanos now = 0; now < 10 * kSecond; now += 100 * kMicrosecond) {
    if (!budget.allows(now)) continue;
    budget.spend(now, now + kept);
    now += kept;
    away += kept;
  }
  return static_cast<double>(away) / (10 * kSecond);
}

TEST(YieldBudget, BriefUsersOfACoreAlwaysGetItAndABusyOneAFifth) {
  EXPECT_NEAR(share_away(10 * kMicrosecond), 1.0 / 11, 0.001);
  EXPECT_NEAR(share_away(4 * kMillisecond), 0.2, 0.01);
}

}  // namespace
}  // namespace myelin::posix
