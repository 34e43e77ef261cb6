#include "control/coordinator.h"

#include "unit/control/held_log.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

// Node 0 has restarted and won the lead, so it must get the run's clock from node 1.
class RestartedLeader : public ::testing::Test, protected testing::LoneNode {
 protected:
  RestartedLeader() {
    ledger.apply(entry::Prepare{kClock, 100'000});
    ledger.apply(entry::Start{});
    context.adopt(ledger.progress(), nullptr);
    wait(20 * kMillisecond);
  }

  void wait(Nanos time) {
    run_for(time, [&] { coordinator.poll(); });
  }
  Nanos true_time() const { return context.now + 7 * kSecond; }
  // Node 1 kept the time until now, and so knows of no round trip. Its report has been 3 ms on its way.
  msg::ClockProbe probe_after_report() {
    msg::Reports reports{{{.reading = {kClock, true_time() - 3 * kMillisecond}, .usage = {.node = 1}}}};
    coordinator.receive(1, reports);
    EXPECT_FALSE(context.has_clock());
    return std::get<msg::ClockProbe>(sent.back().second);
  }
  void answer(msg::ClockProbe probe, Nanos there, Nanos back) {
    wait(there);
    probe.reading = {kClock, true_time()};
    wait(back);
    coordinator.receive(probe);
  }
  bool halted() const {
    msg::Status status;
    coordinator.describe({}, status);
    return status.halted;
  }

  static constexpr std::uint64_t kClock = 5;
  Ledger ledger{*context.run};
  HeldLog log;
  Coordinator coordinator{context, ledger, log};
};

TEST_F(RestartedLeader, NeverSetsTheClockBack) {
  answer(probe_after_report(), kMillisecond, 6 * kMillisecond);
  ASSERT_TRUE(context.has_clock());
  EXPECT_EQ(context.run_time(), true_time() + kMillisecond);
}

TEST_F(RestartedLeader, AsksAgainIfTheAnswerWasHeldUp) {
  answer(probe_after_report(), kSecond, kMillisecond);
  answer(probe_after_report(), kMillisecond, kMillisecond);
  EXPECT_EQ(context.run_time(), true_time() + kMillisecond);
}

TEST_F(RestartedLeader, CallsNoRunHaltedWhileItAsksAFarNodeForTheTime) {
  answer(probe_after_report(), 200 * kMillisecond, 200 * kMillisecond);
  EXPECT_FALSE(halted());
  answer(probe_after_report(), 200 * kMillisecond, 200 * kMillisecond);
  EXPECT_TRUE(context.has_clock());
}

TEST_F(RestartedLeader, DoesWithoutAClockThatItIsNeverTold) {
  for (int second = 0; second < 4; ++second) {
    probe_after_report();
    wait(kSecond);
  }
  EXPECT_TRUE(halted());
}

TEST_F(RestartedLeader, TakesNoAnswerToAnEarlierProcess) {
  msg::ClockProbe probe = probe_after_report();
  ++probe.asker;
  answer(probe, kMillisecond, kMillisecond);
  EXPECT_FALSE(context.has_clock());
}

}  // namespace
}  // namespace myelin
