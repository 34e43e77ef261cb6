#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;

class RunContextTest : public ::testing::Test, protected testing::LoneNode {};

TEST_F(RunContextTest, TheSavedMarkNeverGoesBackWhoeverTellsOfIt) {
  context.learn_saved(96);
  context.learn_saved(32);
  context.adopt({.entries = 5, .saved = 64}, nullptr);
  EXPECT_EQ(context.progress.saved, 96);
  EXPECT_EQ(context.logged_saved, 64);
}

TEST_F(RunContextTest, TheLeadersWordOnTheMembersOutranksAFollowersLog) {
  context.hear_leader({0, 1, 2});
  context.suggest_members({0, 1, 3}, false);
  EXPECT_THAT(context.members, ElementsAre(0, 1, 2));
  context.lose_leader();
  context.suggest_members({0, 1, 3}, false);
  EXPECT_THAT(context.members, ElementsAre(0, 1, 3));
}

TEST_F(RunContextTest, AReadingOfAnotherClockIsIgnored) {
  context.adopt({.entries = 1, .clock = 2}, nullptr);
  EXPECT_FALSE(context.follow_clock({1, kSecond}, context.now));
  EXPECT_TRUE(context.follow_clock({2, kSecond}, context.now));
  EXPECT_EQ(context.run_time(), kSecond);
}

}  // namespace
}  // namespace myelin
