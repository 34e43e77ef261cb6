#include "launch/outage_watch.h"

#include <gmock/gmock.h>

namespace myelin {
namespace {

using testing::HasSubstr;

class OutageWatchTest : public testing::Test {
 protected:
  // Looks once a second, and gives the first reason.
  std::string after(int seconds, const OutageWatch::Look& look) {
    std::string reason;
    for (; seconds > 0 && reason.empty(); --seconds) reason = watch_.reason_to_give_up(look, now_ += kSecond);
    return reason;
  }

 private:
  OutageWatch watch_;
  Nanos now_ = 0;
};

TEST_F(OutageWatchTest, ALedRunIsNeverGivenUp) {
  EXPECT_EQ(after(1000, {.led = true, .members_without_log = 2}), "");
}

TEST_F(OutageWatchTest, MachinesHaveFiveMinutesToComeBack) {
  EXPECT_EQ(after(300, {.members_without_log = 1}), "");
  EXPECT_THAT(after(2, {}), HasSubstr("no leader for 5 minutes"));
}

TEST_F(OutageWatchTest, AModuleWithoutHoldersIsNamed) {
  EXPECT_EQ(after(300, {.led = true, .stranded = "v1"}), "");
  EXPECT_THAT(after(2, {.led = true, .stranded = "v1"}), HasSubstr("module v1"));
}

TEST_F(OutageWatchTest, OutagesDoNotAddUp) {
  for (int outage = 0; outage < 3; ++outage)
    EXPECT_EQ(after(280, {}) + after(19, {.members_without_log = 2}) + after(1, {.led = true}), "");
}

TEST_F(OutageWatchTest, TwoLostLogsEndTheWaitAfterTwentySeconds) {
  EXPECT_EQ(after(20, {.members_without_log = 2}), "");
  EXPECT_THAT(after(2, {.members_without_log = 2}), HasSubstr("myelin stop"));
}

}  // namespace
}  // namespace myelin
