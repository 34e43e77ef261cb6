#include "control/input_log/log_spread.h"

#include <set>

#include "control/repair/member_repair.h"
#include "unit/control/held_log.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

myelin::Setup setup_in_two_zones(NodeId in_first) {
  myelin::Setup setup = testing::example_setup();
  setup.nodes.clear();
  for (NodeId node = 0; node < 4; ++node)
    setup.nodes.push_back(
        {.name = "n" + std::to_string(node), .zone = node < in_first ? "a" : "b", .machine = node});
  return setup;
}

// The members are 0, 1 and 2.
class LogSpreadTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  explicit LogSpreadTest(NodeId in_first = 2) : LoneNode(setup_in_two_zones(in_first)) {
    context.progress.phase = Phase::kRunning;
    awaited_after(kSecond);
    log.held = 1;
  }

  NodeId awaited_after(Nanos time) {
    NodeId awaited = kNoNode;
    run_for(time, [&] {
      for (const NodeId node : up) {
        msg::Report report{.voting = voting};
        report.trouble = hung.contains(node) ? msg::kHungDisk : node == deaf ? msg::kHearsNoLeader : trouble;
        if (node == 2) report.unreached = unreached;
        detector.receive(node, report);
      }
      detector.review();
      awaited = spread.member_to_await(context, log, detector);
      pleads = spread.should_lead(context, log, detector, ledger);
    });
    return awaited;
  }
  void start_clock() {
    context.progress.clock = 1;
    context.clock.observe({1, 0}, context.now, context.now);
  }
  NodeId successor() {
    const auto change = replace_lone_member(context, detector, log.nodes);
    return change ? change->in : kNoNode;
  }

  std::set<NodeId> up{0, 1, 2, 3};
  std::set<NodeId> hung;
  NodeId deaf = kNoNode;
  std::vector<NodeId> unreached;  // by node 2
  FailureDetector detector{context};
  bool voting = true;
  std::string trouble;
  bool pleads = false;
  Ledger ledger{*context.run};
  HeldLog log;
  LogSpread spread;
};

TEST_F(LogSpreadTest, TheMemberInTheOtherZoneIsAwaitedAsLongAsItGetsOn) {
  for (; log.synced < 5; ++log.synced) EXPECT_EQ(awaited_after(2 * kSecond), 2);
  EXPECT_EQ(successor(), kNoNode);
  EXPECT_EQ(awaited_after(4 * kSecond), 2);
  voting = false;
  EXPECT_EQ(awaited_after(1500 * kMillisecond), 2) << "its disk counts as hung after 5 s";
  EXPECT_EQ(awaited_after(kSecond), kNoNode);
  ++log.synced;
  EXPECT_EQ(awaited_after(kSecond), 2);
}

TEST_F(LogSpreadTest, OneThatCastsNoVoteIsAwaitedForLess) {
  voting = false;
  EXPECT_EQ(awaited_after(2500 * kMillisecond), 2);
  EXPECT_EQ(awaited_after(1500 * kMillisecond), kNoNode);
}

TEST_F(LogSpreadTest, ItIsAwaitedThoughNobodyHasHeardOfTheNewLeader) {
  trouble = msg::kHearsNoLeader;
  EXPECT_EQ(awaited_after(2 * kSecond), 2);
}

TEST_F(LogSpreadTest, ItsSeatMovesIfItsDiskHangsBeforeAnyoneHasHeardOfTheNewLeader) {
  trouble = msg::kHearsNoLeader;
  EXPECT_EQ(awaited_after(5 * kSecond), 2);
  EXPECT_EQ(successor(), kNoNode);
  hung = {2};
  EXPECT_EQ(awaited_after(100 * kMillisecond), 2);
  EXPECT_EQ(successor(), 3);
  log.nodes[2] = 3;
  EXPECT_EQ(awaited_after(2 * kSecond), 3);
  EXPECT_EQ(successor(), kNoNode);
}

TEST_F(LogSpreadTest, AMemberThatHearsItWhileTheLeaderDoesNotAsksForTheLeadOnce) {
  start_clock();
  log.reign = 0;
  awaited_after(3 * kSecond);
  EXPECT_FALSE(pleads);
  ledger.apply(entry::Note{.standing = NodeStanding{.node = 2, .failed = true}});
  awaited_after(kSecond);
  EXPECT_FALSE(pleads);
  awaited_after(2 * kSecond);
  EXPECT_TRUE(pleads);
  log.reign = 1;
  awaited_after(kSecond);
  log.reign = 0;
  awaited_after(3 * kSecond);
  EXPECT_FALSE(pleads);
}

TEST_F(LogSpreadTest, AMemberAsksForTheLeadThoughItWasNotedAsSlowBeforeTheCut) {
  start_clock();
  log.reign = 0;
  ledger.apply(entry::Note{.standing = NodeStanding{.node = 2, .failed = true, .slow = true}});
  awaited_after(3 * kSecond);
  EXPECT_FALSE(pleads);
  trouble = msg::kHearsNoLeader;
  awaited_after(3 * kSecond);
  EXPECT_FALSE(pleads) << "the leader is new";
  trouble.clear();
  deaf = 2;
  awaited_after(3 * kSecond);
  EXPECT_TRUE(pleads);
}

class LogInOneZoneTest : public LogSpreadTest {
 protected:
  LogInOneZoneTest() : LogSpreadTest(3) {}
};

TEST_F(LogInOneZoneTest, AMemberThatHearsTheOtherZoneWhileTheLeaderDoesNotAsksForTheLead) {
  start_clock();
  log.reign = 0;
  ledger.apply(entry::Note{.standing = NodeStanding{.node = 1, .failed = true}});
  awaited_after(3 * kSecond);
  EXPECT_FALSE(pleads);
  ledger.apply(entry::Note{.standing = NodeStanding{.node = 3, .failed = true}});
  awaited_after(3 * kSecond);
  EXPECT_TRUE(pleads);
}

TEST_F(LogSpreadTest, AVoterIsAwaitedForThreeSlowSyncs) {
  EXPECT_EQ(awaited_after(21 * kSecond), 2);
  EXPECT_EQ(awaited_after(2 * kSecond), kNoNode);
}

TEST_F(LogSpreadTest, ADiskThatCountsAsHungLateStillLosesItsSeatInTime) {
  EXPECT_EQ(awaited_after(8 * kSecond), 2);
  hung = {2};
  EXPECT_EQ(awaited_after(500 * kMillisecond), 2);
  EXPECT_EQ(successor(), 3);
  EXPECT_EQ(awaited_after(kSecond), kNoNode);
}

TEST_F(LogSpreadTest, ItsLinkToTheOtherFollowerIsBlamedOnThatOne) {
  start_clock();
  unreached = {1};
  EXPECT_EQ(awaited_after(5 * kSecond), 2);
  EXPECT_EQ(detector.trouble(1), "it cannot reach n2");
  EXPECT_TRUE(detector.can_store(2));
}

TEST_F(LogSpreadTest, ATakeOverDoesNotBlameItForItsLinkToTheLastLeader) {
  start_clock();
  ledger.apply(entry::Note{.standing = NodeStanding{.node = 2, .failed = true, .slow = true}});
  run_for(3 * kSecond, [&] {
    detector.receive(1, msg::Report{.unreached = {2}});
    detector.receive(2, msg::Report{});
    detector.review_as_noted(ledger);
  });
  ASSERT_TRUE(detector.link_broken(1, 2));
  detector.review();
  EXPECT_TRUE(detector.can_store(2));
}

TEST_F(LogSpreadTest, ADeadOneIsAwaitedUntilItsZoneHasGivenASuccessor) {
  up.erase(2);
  EXPECT_EQ(awaited_after(kSecond), 2);
  EXPECT_EQ(successor(), 3);
  log.nodes[2] = 3;
  EXPECT_EQ(awaited_after(2500 * kMillisecond), 3);
}

TEST_F(LogSpreadTest, TheRunGoesOnWithoutAZoneThatIsSilent) {
  up = {0, 1};
  EXPECT_EQ(awaited_after(300 * kMillisecond), 2);
  EXPECT_EQ(awaited_after(100 * kMillisecond), kNoNode);
  EXPECT_EQ(successor(), kNoNode);
}

}  // namespace
}  // namespace myelin
