#include "node/reporter.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::Key;

TEST(Reporter, QueuesNoReportsForAMemberThatDoesNotKeepUp) {
  testing::LoneNode node;
  const TickPort port(node.context);
  Reporter reporter(node.context, port, true);
  node.backlogs[1] = 1 << 20;
  reporter.send({});
  EXPECT_THAT(node.sent, ElementsAre(Key(2)));

  node.sent.clear();
  node.backlogs.clear();
  reporter.send({});
  EXPECT_THAT(node.sent, ElementsAre(Key(1), Key(2)));
}

TEST(Reporter, StillShowsLifeThroughAQueueThatNeverEmpties) {
  testing::LoneNode node;
  const TickPort port(node.context);
  Reporter reporter(node.context, port, true);
  node.backlogs[1] = 1 << 20;
  node.run_for(kSecond, [&] { reporter.send({}); });
  EXPECT_THAT(node.sent, ::testing::Contains(Key(1)).Times(3));
}

TEST(Reporter, RestsAfterAReportOfThousandsOfCopies) {
  testing::LoneNode node;
  const TickPort port(node.context);
  Reporter reporter(node.context, port, true);
  reporter.send({.copies = std::vector<msg::CopyReport>(4096)});
  node.run_for(100 * kMillisecond, [&] { EXPECT_FALSE(reporter.due(32)); });
  node.run_for(100 * kMillisecond, [] {});
  EXPECT_TRUE(reporter.due(32));
}

}  // namespace
}  // namespace myelin
