#include "node/reporter.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::Key;

TEST(Reporter, QueuesNoReportsForAMemberThatDoesNotKeepUp) {
  testing::LoneNode node;
  Reporter reporter(node.context, true);
  node.backlogs[1] = 1 << 20;
  reporter.send({});
  EXPECT_THAT(node.sent, ElementsAre(Key(2)));

  node.sent.clear();
  node.backlogs.clear();
  reporter.send({});
  EXPECT_THAT(node.sent, ElementsAre(Key(1), Key(2)));
}

}  // namespace
}  // namespace myelin
