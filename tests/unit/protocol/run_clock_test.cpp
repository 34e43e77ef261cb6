#include "protocol/run_clock.h"

#include <gtest/gtest.h>

namespace myelin {
namespace {

class RunClockTest : public ::testing::Test {
 protected:
  void ask(Nanos there, Nanos back, std::uint64_t name = 1) {
    clock.observe({name, local + there + offset}, local, local + there + back);
    local += 40 * kMillisecond;
  }
  Nanos error() const { return clock.time(local) - (local + offset); }

  RunClock clock;
  Nanos local = 5 * kSecond;
  Nanos offset = -1000 * kSecond;
};

TEST_F(RunClockTest, AFormerTimekeeperIsNotSetBackByAnswersThatWaitedOutItsPause) {
  clock.start({1, local + offset}, local);
  ask(100, 115 * kMillisecond);
  ask(100, 70 * kMillisecond);
  EXPECT_LE(std::abs(error()), kMillisecond / 2);
}

TEST_F(RunClockTest, KnowsOnlyTheClockThatItLastHeard) {
  EXPECT_FALSE(clock.knows(0));
  ask(100, 100);
  EXPECT_TRUE(clock.knows(1));
  EXPECT_EQ(clock.local(clock.time(local)), local);
  offset += 500;
  ask(9000, 9000, 2);
  EXPECT_FALSE(clock.knows(1));
  EXPECT_EQ(error(), 0);
}

TEST_F(RunClockTest, TrustsTheReadingThatMetNoQueue) {
  ask(30 * kMillisecond, 500);
  ask(500, 500);
  ask(500, 5 * kSecond);
  EXPECT_EQ(error(), 0);
  EXPECT_EQ(clock.round_trip(), 1000);
}

TEST_F(RunClockTest, HoldsSteadyWhileAPausedTimekeeperAnswersItsBacklog) {
  ask(500, 500);
  const Nanos woke = local + 5 * kSecond;
  for (; local < woke; local += 25 * kMillisecond) {
    clock.observe({1, woke + offset}, local, woke + 500);
    ASSERT_EQ(error(), 0);
  }
}

TEST_F(RunClockTest, ALastingQueueOnOneWayDoesNotMoveIt) {
  ask(500, 500);
  for (int count = 0; count < 500; ++count) ask(500, 300 * kMillisecond);
  EXPECT_EQ(error(), 0);
}

TEST_F(RunClockTest, AHeldUpReadingFromANewTimekeeperMovesItLittle) {
  ask(kMillisecond, kMillisecond);
  offset -= 2 * kMillisecond;
  ask(500 * kMicrosecond, 80 * kMillisecond);
  EXPECT_LE(std::abs(error()), kMillisecond);
}

TEST_F(RunClockTest, ItsBoundHoldsOnALopsidedNetworkAndUnderDrift) {
  ask(100, 4 * kMillisecond);
  EXPECT_LT(error(), -kMillisecond);
  EXPECT_GE(clock.at_most(local), local + offset);
  EXPECT_LE(clock.at_most(local), local + offset + 500 * kMicrosecond);
  local += kSecond;
  offset += 10 * kMillisecond;
  EXPECT_GE(clock.at_most(local), local + offset);
}

TEST_F(RunClockTest, FollowsAStepAtTheNextReading) {
  ask(100, 100);
  offset -= kSecond;
  ask(kMillisecond, kMillisecond);
  EXPECT_EQ(error(), 0);
}

TEST_F(RunClockTest, AReadingThatNobodyAskedForOnlyMovesItForward) {
  ask(100, 100);
  clock.catch_up({1, local + offset - kSecond}, local);
  clock.catch_up({1, local + offset + kMillisecond}, local);
  clock.catch_up({2, local + offset + kSecond}, local);
  EXPECT_EQ(error(), 0);
  offset += kSecond;
  clock.catch_up({1, local + offset}, local);
  EXPECT_EQ(error(), 0);
  EXPECT_GE(clock.at_most(local), local + offset);
}

TEST_F(RunClockTest, FollowsDriftThatIsSmallerThanTheRoundTrip) {
  for (int reading = 0; reading < 1000; ++reading) {
    offset += 4 * kMicrosecond;
    ask(kMillisecond + reading, kMillisecond + reading);
    ASSERT_LE(std::abs(error()), 100 * kMicrosecond);
  }
}

TEST_F(RunClockTest, AFormerTimekeeperMeasuresItsRoundTrip) {
  clock.start({1, local + offset - 300}, local);
  ask(500, 500);
  EXPECT_EQ(clock.round_trip(), 1000);
  EXPECT_EQ(error(), 0);
}

}  // namespace
}  // namespace myelin
