#include "base/errors.h"
#include "client/steps.h"
#include "harness.h"

namespace myelin::testing {
namespace {

using ::testing::Contains;

// A step waits, and nodes 4 and up were added after the client began.
class AddedNodes : public ClientTest {
 protected:
  AddedNodes() { steps.begin(1, {{.same = {{1}}}}, true, std::nullopt); }

  void follows_node_4(NodeId node, std::vector<NodeId> members) {
    msg::Status word = status(msg::Status::Role::kWorker);
    word.replica.generation = word.replica.founded = 1;
    word.members = std::move(members);
    word.leader = 4;
    from(node, word);
  }
  void wait(Nanos duration) {
    steps.advance(host.time);
    pass(duration);
    steps.advance(host.time);
    poll();
  }

  Steps steps{*setup, client};
};

TEST_F(AddedNodes, AKnownMemberIsAskedToTakeTheLead) {
  follows_node_4(3, {3, 4, 5});
  wait(100 * kSecond);
  EXPECT_THAT(client.cluster().members(), Contains(3));
  const auto pleas = take_sent<msg::HandOver>();
  ASSERT_EQ(pleas.size(), 1);
  EXPECT_EQ(pleas[0].first, 3);
  EXPECT_EQ(pleas[0].second.leader, 4);
}

TEST_F(AddedNodes, AStepFailsIfNoKnownMemberComesBack) {
  follows_node_4(3, {0, 4, 5});
  wait(10 * kSecond);
  EXPECT_THROW(wait(100 * kSecond), RunError);
}

}  // namespace
}  // namespace myelin::testing
