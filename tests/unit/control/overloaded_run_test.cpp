#include "control/repair/member_repair.h"
#include "unit/control/steered_run.h"

namespace myelin {
namespace {

class OverloadedRunTest : public testing::SteeredRun {
 protected:
  static constexpr Tick kLag = 2500;

  OverloadedRunTest() {
    context.progress.lateness_us = kLag * kTickLength / kMicrosecond;
    for (Machine& machine : machines) machine.lag = kLag;
    play(3 * kSecond);
  }
};

TEST_F(OverloadedRunTest, NobodyIsBlamedForComputingLaterThanItsTwin) {
  machines[1].slowness = 1.8;
  machines[1].lag += 200;
  play(5 * kSecond);
  EXPECT_FALSE(detector.ever_slow(1));
}

TEST_F(OverloadedRunTest, AStallCallsNoStandInButASilentNodeIsReplaced) {
  machines[0].memory = -1;
  play(kSecond / 2);
  EXPECT_FALSE(detector.suspected(0));
  play(kSecond / 2);
  EXPECT_FALSE(computing().contains(0));
}

TEST_F(OverloadedRunTest, ManyNodesThatFallSilentTogetherGetLonger) {
  for (const NodeId node : {1, 2, 3}) machines[node].memory = -1;
  play(2 * kSecond);
  EXPECT_EQ(detector.trouble(1), "");
  play(2 * kSecond);
  EXPECT_EQ(detector.trouble(1), "silent");
}

TEST_F(OverloadedRunTest, ASilentMemberKeepsItsSeatForSomeSeconds) {
  machines[2].memory = -1;
  play(3 * kSecond);
  EXPECT_FALSE(repair_members(context, detector));
  play(3 * kSecond);
  EXPECT_TRUE(repair_members(context, detector));
}

TEST_F(OverloadedRunTest, ModulesGoHomeThoughTheirThirdCopiesNeverDrawLevel) {
  machines[0].memory = -1;
  play(2 * kSecond);
  machines[0].memory = 0;
  machines[0].lag += 10;
  play(3 * kSecond);
  EXPECT_THAT(computing(), ::testing::ElementsAre(0, 0, 1, 1));
}

TEST_F(OverloadedRunTest, AfterATimeWithoutALeaderNodesHaveAWhileToHearOfTheNewOne) {
  const auto awaits_after = [&](Nanos time, const std::string& trouble) {
    run_for(time, [&] {
      detector.receive(3, {.trouble = trouble});
      detector.review();
    });
    return detector.awaits_news_of_leader(ledger);
  };
  context.lose_leader();
  context.hear_leader({0, 1, 2});
  EXPECT_FALSE(awaits_after(kMillisecond, ""));
  EXPECT_TRUE(awaits_after(kSecond, msg::kHearsNoLeader));
  EXPECT_FALSE(awaits_after(3 * kSecond, msg::kHearsNoLeader));
}

TEST_F(OverloadedRunTest, AMemberWhoseConnectionHasFailedLosesItsSeatAsUsual) {
  machines[2].memory = -1;
  play(kSecond);
  msg::Report own = *detector.report(0);
  own.unreached = {2};
  detector.receive(0, own);
  EXPECT_TRUE(repair_members(context, detector));
}

}  // namespace
}  // namespace myelin
