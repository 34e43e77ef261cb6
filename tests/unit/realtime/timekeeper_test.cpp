#include "realtime/timekeeper.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

class TimekeeperTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  TimekeeperTest() {
    view.phase = Phase::kRunning;
    view.has_clock = true;
    view.origin = ticks.host->now();
    view.end = kBlockTicks;
  }

  // The stall that is put down to a tick which ends now.
  std::int32_t finish_us(Tick tick) {
    timekeeper.finished(tick, tick + 1, {}, view);
    Block block;
    timekeeper.stamp(block);
    return block.holdups.stalled_us.at(tick);
  }
  void pass(Nanos time) {
    run_for(time, [] {});
  }

  TickContext ticks{context.host.tick_host(), 0, context.run};
  RunView view{context, std::make_shared<Placement>(context.placement)};
  Timekeeper timekeeper{ticks, 0};
};

TEST_F(TimekeeperTest, AStallCountsOnceThoughAComputeThreadWakesFromItFirst) {
  ticks.expect_poll(ticks.host->now() + kMillisecond);
  pass(501 * kMillisecond);
  EXPECT_EQ(finish_us(0), 500'000);
  ticks.figures.stalled.add(ticks.stalled_by(ticks.host->now()));
  EXPECT_EQ(finish_us(1), 0);
  ticks.expect_poll(ticks.host->now() + kMillisecond);
  pass(21 * kMillisecond);
  EXPECT_EQ(finish_us(2), 20'000);
}

TEST_F(TimekeeperTest, AResumePlaysSealedTicksAsLateOnlyIfTheRunWasBehind) {
  const auto lateness_us = [&](Tick hold, std::int64_t of_last_saved) {
    context.progress = {.clock = 2, .hold = hold, .end = 5000, .lateness_us = of_last_saved};
    timekeeper.finished(9, 10, {}, RunView(context, view.placement));
    Block block;
    timekeeper.stamp(block);
    return block.lateness_us.at(9);
  };
  EXPECT_EQ(lateness_us(3009, -5000), 3'000'000);
  EXPECT_EQ(lateness_us(59, 80'000), 50'000);
  EXPECT_EQ(lateness_us(59, -5000), kUntimed);
}

TEST_F(TimekeeperTest, ATickThatWasOverdueAtAStopIsNoLessLateUnderTheNextClock) {
  view.overdue = {.to = 10, .reached = 2010};
  timekeeper.finished(9, 11, {}, view);
  Block block;
  timekeeper.stamp(block);
  EXPECT_EQ(block.lateness_us.at(9), 2'000'000);
  EXPECT_LT(block.lateness_us.at(10), 0);
}

TEST_F(TimekeeperTest, ASuspendCountsOnceWhetherTheViewHasItYetOrNot) {
  view.clock = 1;
  const auto lateness_us = [&] {
    timekeeper.finished(0, 1, {}, view);
    Block block;
    timekeeper.stamp(block);
    return block.lateness_us.at(0);
  };
  EXPECT_EQ(lateness_us(), -1000);
  suspended = 500 * kMillisecond;
  EXPECT_EQ(lateness_us(), 499'000);
  view.clock_offset += 300 * kMillisecond;
  EXPECT_EQ(lateness_us(), 499'000);
  view.clock_offset += 200 * kMillisecond;
  EXPECT_EQ(lateness_us(), 499'000);

  // The run's clock has stood still too.
  suspended += 10 * kSecond;
  lateness_us();
  pass(kSecond);
  EXPECT_EQ(lateness_us(), 1'499'000);
}

TEST_F(TimekeeperTest, AFeedIsNotToBlameForTheTimeBeforeATakeOver) {
  const auto blamed_after = [&](Nanos wait, bool takes_over) {
    timekeeper.finished(0, 1, {}, view);
    pass(wait);
    const Nanos now = ticks.host->now();
    timekeeper.finished(1, 2, {.waited_for = 0, .ready = now, .began = now, .takes_over = takes_over}, view);
    Block block;
    timekeeper.stamp(block);
    return block.holdups.waited_for.at(1);
  };
  pass(800 * kMillisecond);
  EXPECT_EQ(blamed_after(3 * kMillisecond, true), kNoFeed);
  EXPECT_EQ(blamed_after(3 * kMillisecond, false), 0);
  EXPECT_EQ(blamed_after(2 * kSecond, true), 0);
}

TEST_F(TimekeeperTest, ATimerThatIsALittleLateIsNoStall) {
  ticks.expect_poll(ticks.host->now());
  pass(kMillisecond);
  EXPECT_EQ(finish_us(0), 0);
}

}  // namespace
}  // namespace myelin
