#include "node/command_queue.h"

#include <gtest/gtest.h>

namespace myelin {
namespace {

class CommandQueueTest : public ::testing::Test {
 protected:
  using Stage = msg::Enqueue::Stage;

  // Gives the run that goes before this one, or 0.
  RunId ahead_of(RunId run, Stage stage, std::uint64_t ticket, Nanos now = 0) {
    return queue.receive(kFirstClient + run, run, {stage, ticket, {}}, now).run;
  }

  CommandQueue queue;
};

TEST_F(CommandQueueTest, AHoldStandsAgainstALowerTicketUntilItIsGivenBack) {
  EXPECT_EQ(ahead_of(2, Stage::kTaking, 7), 0);
  EXPECT_EQ(ahead_of(1, Stage::kTaking, 7), 2);
  EXPECT_EQ(ahead_of(2, Stage::kTaking, 7), 0);
  EXPECT_EQ(ahead_of(2, Stage::kChoosing, 7), 1);
  EXPECT_EQ(ahead_of(1, Stage::kTaking, 7), 0);
}

TEST_F(CommandQueueTest, ASilentCommandIsPassedAndHasItsPlaceAgainWhenItWakes) {
  ahead_of(9, Stage::kWaiting, 1);
  EXPECT_EQ(ahead_of(2, Stage::kWaiting, 2, kSecond), 9);
  EXPECT_EQ(ahead_of(2, Stage::kWaiting, 2, 6 * kSecond), 0);
  EXPECT_EQ(ahead_of(9, Stage::kWaiting, 1, 7 * kSecond), 0);
  EXPECT_EQ(ahead_of(2, Stage::kWaiting, 2, 7 * kSecond), 9);
}

TEST_F(CommandQueueTest, ACommandThatIsPausedWhileStartingIsPassedToo) {
  ahead_of(9, Stage::kStarting, 1);
  EXPECT_EQ(ahead_of(2, Stage::kWaiting, 2, 4 * kSecond), 9);
  EXPECT_EQ(ahead_of(2, Stage::kWaiting, 2, 6 * kSecond), 0);
}

}  // namespace
}  // namespace myelin
