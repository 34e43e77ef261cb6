#include "unit/client/harness.h"

namespace myelin {
namespace {

class NodeClaimsTest : public testing::ClientTest {
 protected:
  NodeClaimsTest() {
    client.claims().begin();
    poll();
  }
  // Nodes 0 to 2 are free. Gives the claim that they answer.
  msg::Claim answer(RunId rival_on_3) {
    pass(100 * kMillisecond);
    const msg::Claim claim = take_sent<msg::Claim>().back().second;
    for (NodeId node = 0; node < 4; ++node)
      from(node, msg::Claimed{claim.attempt, node == 3 ? rival_on_3 : 0});
    return claim;
  }
};

TEST_F(NodeClaimsTest, KeepsItsNodesUntilAHigherRunGivesWay) {
  answer(setup->id + 1);
  EXPECT_FALSE(client.claims().settled());
  EXPECT_TRUE(answer(0).takes);
  EXPECT_TRUE(client.claims().settled());
  EXPECT_EQ(client.claims().refusal(), "");
}

TEST_F(NodeClaimsTest, GivesWayToALowerRunAndClaimsAgainOnceThatIsGone) {
  answer(setup->id - 1);
  EXPECT_FALSE(answer(0).takes);
  EXPECT_FALSE(client.claims().settled());
  EXPECT_TRUE(answer(0).takes);
  EXPECT_TRUE(client.claims().settled());
}

TEST_F(NodeClaimsTest, IsRefusedIfTheRivalStays) {
  for (int round = 0; round < 40; ++round) answer(setup->id + 1);
  pass(2 * kSecond);
  EXPECT_EQ(client.claims().refusal(), "node n3 refuses the run: another run is starting");
}

}  // namespace
}  // namespace myelin
