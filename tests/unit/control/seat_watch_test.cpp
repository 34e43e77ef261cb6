#include "control/health/seat_watch.h"

#include <gmock/gmock.h>

namespace myelin {
namespace {

TEST(SeatWatch, RestsAfterAChangeOfMembersAndLongerAsTheLogGrows) {
  SeatWatch watch;
  watch.see_members({0, 1, 2}, 0, 0);
  EXPECT_FALSE(watch.rests(0));
  watch.see_members({0, 1, 3}, 5000, 10 * kSecond);
  EXPECT_TRUE(watch.rests(13 * kSecond));
  EXPECT_FALSE(watch.rests(15 * kSecond));
  watch.see_members({0, 1, 4}, 500'000, 1000 * kSecond);
  EXPECT_TRUE(watch.rests(1049 * kSecond));
  EXPECT_FALSE(watch.rests(1051 * kSecond));
  watch.see_members({0, 1, 5}, INT64_MAX, 10'000 * kSecond);
  EXPECT_TRUE(watch.rests(13'599 * kSecond));
  EXPECT_FALSE(watch.rests(13'601 * kSecond));
}

TEST(SeatWatch, ANewcomerRestsToo) {
  SeatWatch watch;
  watch.see_members({0, 1, 4}, 500'000, 0);
  EXPECT_TRUE(watch.rests(49 * kSecond));
  EXPECT_FALSE(watch.rests(51 * kSecond));
}

TEST(SeatWatch, EachSuccessorGetsLongerToCatchUp) {
  SeatWatch watch;
  watch.see_members({0, 1, 2}, 0, 0);
  for (NodeId newcomer = 3; const Nanos seconds : {60, 90, 150, 150}) {
    watch.see_members({0, 1, newcomer}, 0, 0);
    watch.see_standing(newcomer, true, 0);
    EXPECT_EQ(watch.left_behind((seconds - 1) * kSecond), kNoNode);
    EXPECT_EQ(watch.left_behind(seconds * kSecond), newcomer++);
  }
}

TEST(SeatWatch, FindsAMemberThatAnswersAndNeverVotes) {
  SeatWatch watch;
  watch.see_members({0, 1, 2}, 0, 0);
  for (const NodeId member : {1, 2}) watch.see_standing(member, true, 0);
  watch.see_standing(1, false, 20 * kSecond);
  EXPECT_EQ(watch.left_behind(29 * kSecond), kNoNode);
  EXPECT_EQ(watch.left_behind(31 * kSecond), 2);
}

}  // namespace
}  // namespace myelin
