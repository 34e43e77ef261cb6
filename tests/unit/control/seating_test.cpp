#include "control/balancing/seating.h"

#include "control/repair/member_repair.h"
#include "unit/control/steered_run.h"

namespace myelin {
namespace {

// Node 0 leads, and nodes 1 and 2 follow. No module moves.
class SeatingTest : public testing::SteeredRun {
 protected:
  explicit SeatingTest(std::string_view zones = "abcc")
      : SteeredRun([zones](myelin::Setup& setup) {
          setup.options.stay = true;
          for (NodeId node = 0; node < zones.size(); ++node) setup.nodes[node].zone = zones[node];
        }) {
    reports_times = true;
    wait(kSecond);
  }

  void wait(Nanos time) {
    play(time);
    for (const NodeId member : context.members) {
      msg::Report report = *detector.report(member);
      report.voting = member != voteless;
      detector.receive(member, report);
    }
  }
  NodeId successor() const {
    return unseat(context, detector, follower_on_a_bad_machine(context, detector))
        .value_or(MemberChange{kNoNode, kNoNode})
        .in;
  }

  NodeId voteless = kNoNode;
};

TEST_F(SeatingTest, ALeaderOnABadMachineHandsOverToTheBestFollowerWithinASecond) {
  machines[0].stolen = 0.3;
  wait(kSecond);
  EXPECT_EQ(better_leader(context, detector), 2) << "it does not compute";
  machines[2].stolen = 0.3;
  wait(kSecond);
  EXPECT_EQ(better_leader(context, detector), 1);
}

TEST_F(SeatingTest, ALeaderStaysForAMomentsStallAmongMachinesAsBadAndDuringACatchUp) {
  machines[0].stolen = 0.9;
  wait(100 * kMillisecond);
  EXPECT_EQ(better_leader(context, detector), kNoNode);
  machines[0].stolen = machines[1].stolen = machines[2].stolen = 0.3;
  wait(5 * kSecond);
  EXPECT_EQ(better_leader(context, detector), kNoNode);
  machines[1].stolen = 0;
  voteless = 2;
  wait(5 * kSecond);
  EXPECT_EQ(better_leader(context, detector), kNoNode);
}

TEST_F(SeatingTest, AFollowersSeatMovesAfterSomeSecondsAndToAFarBetterMachine) {
  machines[2].stolen = 0.4;
  wait(kSecond / 2);
  EXPECT_EQ(successor(), kNoNode);
  wait(2 * kSecond);
  EXPECT_EQ(successor(), 3);
  machines[3].stolen = 0.25;
  wait(kSecond);
  EXPECT_EQ(successor(), kNoNode);
}

TEST_F(SeatingTest, NodesThatShareTheirCoresTradeNoSeat) {
  for (Machine& machine : machines) machine.times.core_set = 7;
  machines[0].stolen = machines[2].stolen = 0.4;
  wait(20 * kSecond);
  EXPECT_EQ(better_leader(context, detector), kNoNode);
  EXPECT_EQ(successor(), kNoNode);
}

struct SpareInAnotherMembersZoneTest : SeatingTest {
  SpareInAnotherMembersZoneTest() : SeatingTest("abca") {}
};

TEST_F(SpareInAnotherMembersZoneTest, ItGetsNoSeat) {
  machines[2].stolen = 0.4;
  wait(20 * kSecond);
  EXPECT_EQ(follower_on_a_bad_machine(context, detector), 2);
  EXPECT_EQ(successor(), kNoNode);
}

}  // namespace
}  // namespace myelin
