#include "realtime/precedence.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

constexpr ModuleId kEye = 0;
constexpr ModuleId kLeg = 1;

// Node 1 has both modules at tick 100. It leads the leg, and node 0 the eye.
class PrecedenceTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  PrecedenceTest() {
    view.phase = Phase::kRunning;
    view.has_clock = true;
  }

  void twin_is_at(Tick tick) { precedence.receive(0, {.reached = {{kEye, tick}, {kLeg, 100}}}, now); }
  bool eye_follows(double load = 3, Tick paced_limit = 200) {
    const auto cost = static_cast<Nanos>(load / 2 * context.run->nodes[1].threads * kTickLength);
    precedence.poll(std::vector<Precedence::Copy>{{kEye, 100, cost}, {kLeg, 100, cost}}, paced_limit, now);
    EXPECT_FALSE(precedence.gives_way(kLeg));
    return precedence.gives_way(kEye);
  }

  TickContext ticks{context.host.tick_host(), 1, context.run};
  RunView view{context, std::make_shared<Placement>(context.placement)};
  Nanos now = 0;
  Precedence precedence{ticks, view};
};

TEST_F(PrecedenceTest, ALateCopyOnAnOverloadedNodeFollowsOnceItsTwinHasAnswered) {
  EXPECT_FALSE(eye_follows());
  ASSERT_THAT(datagrams, ElementsAre(Pair(0, ::testing::_), Pair(2, ::testing::_)));
  EXPECT_TRUE(std::get<msg::Frames>(datagrams[0].second).asks_how_far);
  twin_is_at(100);
  EXPECT_TRUE(eye_follows());
}

TEST_F(PrecedenceTest, ALesserLoadCostsNoMessage) {
  twin_is_at(150);
  EXPECT_FALSE(eye_follows(1.5));
  EXPECT_THAT(datagrams, IsEmpty());
}

TEST_F(PrecedenceTest, ItFollowsPastTheBurstUntilItIsOnTime) {
  twin_is_at(150);
  EXPECT_TRUE(eye_follows());
  EXPECT_TRUE(eye_follows(0.5));
  EXPECT_FALSE(eye_follows(3, 101));
}

TEST_F(PrecedenceTest, AMomentOfOverloadIsForgottenInARunThatStaysLate) {
  twin_is_at(100);
  EXPECT_TRUE(eye_follows());
  EXPECT_FALSE(eye_follows(0.7));
  EXPECT_FALSE(eye_follows(0.7));
  now += 2 * kSecond;
  twin_is_at(110);
  EXPECT_FALSE(eye_follows(0.7));
}

TEST_F(PrecedenceTest, TwinsShareALoadThatStaysNearlyFullWhileTheRunIsFarBehind) {
  for (const Tick paced_limit : {120, 200}) {
    now += 200 * kMillisecond;
    twin_is_at(100);
    EXPECT_EQ(eye_follows(0.9, paced_limit), paced_limit == 200);
  }
}

TEST_F(PrecedenceTest, AfterABurstACopyThatIsAFewTicksBehindGoesFirstToo) {
  twin_is_at(105);
  EXPECT_TRUE(eye_follows());
  EXPECT_FALSE(eye_follows(0.05));
}

TEST_F(PrecedenceTest, NobodyFollowsATwinThatIsBehindOrSilent) {
  twin_is_at(90);
  EXPECT_FALSE(eye_follows());
  twin_is_at(150);
  EXPECT_TRUE(eye_follows());
  now += 21 * kMillisecond;
  EXPECT_FALSE(eye_follows());
}

TEST_F(PrecedenceTest, TheLeadGoesToATwinThatHasOvertakenItAndComesBack) {
  const std::vector<Precedence::Copy> copies{{kEye, 100, 2 * kTickLength}, {kLeg, 100, 2 * kTickLength}};
  precedence.receive(0, {.reached = {{kEye, 110}, {kLeg, 103}}}, now);
  precedence.poll(copies, 200, now);
  EXPECT_EQ(precedence.turn(kLeg), 1);
  EXPECT_EQ(precedence.turn(kEye), 2);
  precedence.receive(0, {.reached = {{kLeg, 104}}}, now);
  precedence.poll(std::vector{copies[0], {kLeg, 104, 2 * kTickLength}}, 200, now);
  EXPECT_EQ(precedence.turn(kLeg), 0);
}

TEST_F(PrecedenceTest, ACopyThatIsLeftInABurstWaitsForACheckpointButNotForEver) {
  const std::vector<Precedence::Copy> copies{{kEye, 100, 20 * kTickLength}, {kLeg, 200, kTickLength}};
  for (const bool skips : {true, false}) {
    twin_is_at(200);
    precedence.poll(copies, 900, now);
    EXPECT_EQ(precedence.turn(kEye), skips ? Precedence::kSkips : 1);
    now += 1100 * kMillisecond;
  }
}

TEST_F(PrecedenceTest, AnAnswerNamesOnlyTheModulesThatBothHoldAndAsksForNone) {
  precedence.receive(2, {.asks_how_far = true}, now);
  EXPECT_FALSE(eye_follows(0.5, 101));
  ASSERT_THAT(datagrams, ElementsAre(Pair(2, ::testing::_)));
  const auto& answer = std::get<msg::Frames>(datagrams[0].second);
  EXPECT_THAT(answer.reached, ElementsAre(Pair(kLeg, 100)));
  EXPECT_FALSE(answer.asks_how_far);
}

}  // namespace
}  // namespace myelin
