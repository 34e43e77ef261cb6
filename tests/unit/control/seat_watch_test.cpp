#include "control/health/seat_watch.h"

#include <gmock/gmock.h>

namespace myelin {
namespace {

TEST(SeatWatch, RestsEverLongerAfterEachChangeOfMembers) {
  SeatWatch watch;
  watch.see_members({0, 1, 2}, 0);
  EXPECT_FALSE(watch.rests(0));
  watch.see_members({0, 1, 3}, 10 * kSecond);
  EXPECT_TRUE(watch.rests(39 * kSecond));
  EXPECT_FALSE(watch.rests(41 * kSecond));
  watch.see_members({0, 1, 4}, 100 * kSecond);
  EXPECT_TRUE(watch.rests(159 * kSecond));
  EXPECT_FALSE(watch.rests(161 * kSecond));
}

TEST(SeatWatch, FindsAMemberThatAnswersAndNeverVotes) {
  SeatWatch watch;
  watch.see_members({0, 1, 2}, 0);
  for (const NodeId member : {1, 2}) watch.see_standing(member, true, 0);
  watch.see_standing(1, false, 20 * kSecond);
  EXPECT_EQ(watch.left_behind(29 * kSecond), kNoNode);
  EXPECT_EQ(watch.left_behind(31 * kSecond), 2);
}

}  // namespace
}  // namespace myelin
