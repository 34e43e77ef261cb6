#include "client/cluster/renumbering.h"
#include "harness.h"

namespace myelin::testing {
namespace {

using ::testing::ElementsAre;

class AddedNodes : public ClientTest {
 protected:
  void hear_of_node_4() {
    msg::Status word = status(msg::Status::Role::kWorker);
    word.roster = msg::Roster::of(*setup);
    word.roster->nodes.push_back({.name = "added"});
    word.members = {0, 1, 4};
    word.leader = 4;
    from(0, word);
  }
};

TEST_F(AddedNodes, AClientFollowsTheRunOntoThem) {
  hear_of_node_4();
  hear_of_node_4();
  EXPECT_THAT(host.added, ElementsAre("added"));
  EXPECT_THAT(client.cluster().members(), ElementsAre(0, 1, 4));
  from(4, status(msg::Status::Role::kLeader));
  EXPECT_EQ(client.cluster().leader(), 4);
}

TEST_F(AddedNodes, ACheckKeepsToItsOwn) {
  client.take_no_nodes_in();
  hear_of_node_4();
  EXPECT_TRUE(host.added.empty());
  EXPECT_THAT(client.cluster().members(), ElementsAre(0, 1, 2));
}

TEST_F(AddedNodes, MessagesHaveTheRunsNumbers) {
  hear_of_node_4();
  msg::Status word = status(msg::Status::Role::kWorker);
  word.roster = msg::Roster::of(*setup);
  word.roster->nodes.push_back({.name = "earlier"});
  word.roster->nodes.push_back({.name = "added"});
  from(0, word);
  EXPECT_THAT(host.added, ElementsAre("added", "earlier"));
  EXPECT_EQ(client.cluster().in_run(4), 5);
  EXPECT_EQ(client.cluster().in_run(5), 4);
  EXPECT_EQ(client.cluster().in_run(1), 1);
}

TEST(RenumberedStatus, GoesByNames) {
  const std::vector<NodeSpec> in_run{{.name = "a"}, {.name = "b"}};
  const std::vector<NodeSpec> in_client{{.name = "a"}, {.name = "outsider"}, {.name = "b"}};
  msg::Status status{.members = {1, 0}, .leader = 1, .health = {{}, {.trouble = "silent"}}};
  status.placement = Placement{.holders = {{{0}, {1}}}};
  Renumbering(in_run, in_client).apply(status);
  EXPECT_THAT(status.members, ElementsAre(2, 0));
  EXPECT_EQ(status.leader, 2);
  EXPECT_THAT(status.placement->staying(0), ElementsAre(0, 2));
  EXPECT_EQ(status.health.at(2).trouble, "silent");
}

}  // namespace
}  // namespace myelin::testing
