#include "control/health/seat_watch.h"

#include <gmock/gmock.h>

namespace myelin {
namespace {

// Node 0 leads, and an entry is committed in every millisecond.
class SeatWatchTest : public ::testing::Test {
 protected:
  // Those that stall cast no vote for 15 ms in every 100. Returns the first verdict.
  NodeId watch_for(Nanos time, const std::set<NodeId>& stalling, std::int64_t distance = 0) {
    for (const Nanos end = now + time; now < end; now += kMillisecond) {
      const std::int64_t committed = now / kMillisecond;
      watch.see_members(members, now);
      for (const NodeId node : {members[1], members[2]}) {
        const std::int64_t stalled = stalling.contains(node) && committed % 100 < 15 ? committed % 100 : 0;
        watch.see_vote(node, committed - stalled - (node == members[2] ? distance : 0), committed, now);
      }
      if (const NodeId found = watch.stalling(now); found != kNoNode) return found;
    }
    return kNoNode;
  }

  SeatWatch watch;
  std::vector<NodeId> members{0, 1, 2};
  Nanos now = 0;
};

TEST_F(SeatWatchTest, FindsAFollowerThatKeepsStallingAndThenRestsEverLonger) {
  EXPECT_EQ(watch_for(10 * kSecond, {2}), 2);
  members[2] = 3;
  EXPECT_EQ(watch_for(29 * kSecond, {3}), kNoNode);
  EXPECT_EQ(watch_for(2 * kSecond, {3}), 3);
  members[2] = 4;
  EXPECT_EQ(watch_for(59 * kSecond, {4}), kNoNode);
  EXPECT_TRUE(watch.had_a_seat(2));
}

TEST_F(SeatWatchTest, LeavesSeatsAloneForDistanceForCommonNoiseAndForABriefSpell) {
  EXPECT_EQ(watch_for(20 * kSecond, {}, 30), kNoNode);
  EXPECT_EQ(watch_for(20 * kSecond, {1, 2}), kNoNode);
  EXPECT_EQ(watch_for(3 * kSecond, {2}), kNoNode);
  EXPECT_EQ(watch_for(20 * kSecond, {}), kNoNode);
}

TEST_F(SeatWatchTest, AddsUpWhatItSawInShortSpellsOfLeading) {
  for (int spell = 0; spell < 8; ++spell) {
    EXPECT_EQ(watch_for(kSecond, {2}), kNoNode);
    watch.suspend();
    now += 5 * kSecond;
  }
  EXPECT_EQ(watch_for(2 * kSecond, {2}), 2);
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
