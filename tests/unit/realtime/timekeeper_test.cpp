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

TEST_F(TimekeeperTest, ATimerThatIsALittleLateIsNoStall) {
  ticks.expect_poll(ticks.host->now());
  pass(kMillisecond);
  EXPECT_EQ(finish_us(0), 0);
}

}  // namespace
}  // namespace myelin
