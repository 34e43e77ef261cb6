#include "node/liaison.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::Key;

TEST(Liaison, QueuesNoReportsForAMemberThatDoesNotKeepUp) {
  testing::LoneNode node;
  Liaison liaison(node.context, true);
  node.backlogs[1] = 1 << 20;
  liaison.send({});
  EXPECT_THAT(node.sent, ElementsAre(Key(2)));

  node.sent.clear();
  node.backlogs.clear();
  liaison.send({});
  EXPECT_THAT(node.sent, ElementsAre(Key(1), Key(2)));
}

}  // namespace
}  // namespace myelin
