#include "control/health/patience.h"

#include <gtest/gtest.h>

namespace myelin {
namespace {

constexpr Nanos kUsual = 6 * kMillisecond;

struct PatienceTest : ::testing::Test {
  void lose_leaders(int count, Tick saved_by_each) {
    for (; count > 0; --count) {
      patience.see(now += kMillisecond, 1, saved += saved_by_each);
      patience.see(now += kMillisecond, kNoNode, saved);
    }
  }

  Patience patience;
  Nanos now = 0;
  Tick saved = 0;
};

TEST_F(PatienceTest, StaysShortWhileLeadersGetTicksSaved) {
  lose_leaders(100, 32);
  EXPECT_EQ(patience.stretch(kUsual), kUsual);
}

TEST_F(PatienceTest, GrowsWhileTheyDoNotAndShrinksOnlyUnderALeader) {
  lose_leaders(4, 0);
  EXPECT_EQ(patience.stretch(kUsual), 4 * kUsual);
  lose_leaders(100, 0);
  patience.see(now += 60 * kSecond, kNoNode, saved);
  EXPECT_EQ(patience.stretch(kUsual), kSecond);
  for (int second = 0; second < 20; ++second) patience.see(now += kSecond, 2, saved);
  EXPECT_EQ(patience.stretch(kUsual), kUsual);
}

}  // namespace
}  // namespace myelin
