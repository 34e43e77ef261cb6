#include "launch/progress_line.h"

#include "launch/this_machine.h"
#include "unit/client/harness.h"

namespace myelin {
namespace {

using ProgressLineTest = testing::ClientTest;

TEST_F(ProgressLineTest, DoesNotWaitForALogWhoseLeaderOnlyTheCommandCannotReach) {
  host.time = monotonic_now() + 3600 * kSecond;  // so that no answer grows old during the test
  msg::Status follower = status(msg::Status::Role::kWorker);
  for (const NodeId member : {0, 1}) from(member, follower);
  EXPECT_EQ(trouble(client.cluster(), *setup), "waiting for the input log, n2 does not answer");
  follower.leader = kLeader;
  for (const NodeId member : {0, 1}) from(member, follower);
  EXPECT_EQ(trouble(client.cluster(), *setup), "n2 does not answer");
}

TEST_F(ProgressLineTest, StopsWaitingForTheLogBeforeTheNextSurvey) {
  std::string shown;
  update_trouble(shown, client.cluster(), *setup);
  EXPECT_THAT(shown, ::testing::StartsWith("waiting for the input log"));
  announce(64);
  update_trouble(shown, client.cluster(), *setup);
  EXPECT_EQ(shown, "");
}

}  // namespace
}  // namespace myelin
