#include "control/balancing/rebalancer.h"

#include "control/repair/repair.h"
#include "unit/control/steered_run.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Holders = std::vector<Holder>;

constexpr Nanos kLongEnough = 10 * kSecond;

class RebalancerTest : public testing::SteeredRun {
 protected:
  using SteeredRun::SteeredRun;
};

TEST_F(RebalancerTest, LastingActivityIsSpreadOnceAndStaysSpreadWhenItEnds) {
  work = {0.5, 0.45};
  EXPECT_THAT(play(7 * kSecond), IsEmpty());
  EXPECT_THAT(play(5 * kSecond),
              ElementsAre(HasSubstr("moves from n0 to n2: that node needs"), HasSubstr("from n1 to n3")));
  EXPECT_THAT(computing(), ElementsAre(0, 1, 2, 3));
  work = {0.2, 0.2};
  EXPECT_THAT(play(100 * kSecond), IsEmpty());
  EXPECT_THAT(computing(), ElementsAre(0, 1, 2, 3));
}

TEST_F(RebalancerTest, BurstsAndWavesMoveNothing) {
  for (int round = 0; round < 5; ++round) {
    work = {2, 0.2};
    EXPECT_THAT(play(2 * kSecond), IsEmpty());
    work = {0.2, 0.9};
    EXPECT_THAT(play(2 * kSecond), IsEmpty());
    work = {0.2, 0.2};
    EXPECT_THAT(play(3 * kSecond), IsEmpty());
  }
}

TEST_F(RebalancerTest, AModuleThatFitsNowhereIsNotHandedOn) {
  work = {1.5, 0.01};
  EXPECT_THAT(play(30 * kSecond), IsEmpty());
}

TEST_F(RebalancerTest, AMachineThatHasSlowedDownIsEmptiedAndNotUsedForRelief) {
  machines[0].slowness = 4;
  play(kLongEnough + 2 * kSecond);
  EXPECT_EQ(computing().count(0), 0);
  play(100 * kSecond);
  work = {0.45, 0.45};
  EXPECT_THAT(play(30 * kSecond), IsEmpty());
}

TEST_F(RebalancerTest, ANewHomeOutlastsItsFailureAndASnapshot) {
  machines[0].slowness = 2.2;
  play(2 * kLongEnough);
  ledger.restore(ledger.snapshot());
  context.placement = ledger.placement();
  EXPECT_THAT(computing(), ElementsAre(0, 1, 1, 2));
  machines[2].memory = -1;
  play(2 * kSecond);
  EXPECT_THAT(computing(), ElementsAre(0, 1, 1, 3));
  machines[2].memory = 0;
  play(3 * kSecond);
  EXPECT_THAT(computing(), ElementsAre(0, 1, 1, 2));
}

TEST_F(RebalancerTest, ANodeWithALongRoundTripGivesAllToOneSpareOnlyIfItsLeadSuffers) {
  machines[1].round_trip = 6 * kMillisecond;
  EXPECT_THAT(play(2 * kLongEnough), IsEmpty());
  machines[1].lag = -2;
  EXPECT_THAT(play(kLongEnough), ElementsAre(HasSubstr("round trip"), HasSubstr("round trip")));
  EXPECT_THAT(computing(), ElementsAre(0, 0, 3, 3)) << "node 2 is a member of the input log";
}

TEST_F(RebalancerTest, ANewHomeThatDoesNotKeepUpIsGivenUp) {
  machines[0].slowness = 2.2;
  machines[2].lag = 20;
  play(kLongEnough + 2 * kSecond);
  EXPECT_THAT(computing(), ElementsAre(0, 0, 1, 1, 2));
  EXPECT_THAT(play(8 * kSecond), ElementsAre(HasSubstr("stays where it is"), HasSubstr("to n3")));
  EXPECT_THAT(computing(), ElementsAre(0, 1, 1, 3));
}

TEST_F(RebalancerTest, ANodeThatWasTooSlowGetsNothingBackWhileItIsStillOverloaded) {
  machines[0].slowness = 3;
  ledger.apply(entry::Note{0, "n0 failed: too slow", NodeStanding{0, 0, true, true}});
  detector.review_as_noted(ledger);
  play(kSecond);
  for (int second = 0; second < 60; ++second) {
    play(kSecond);
    for (const Holders& holders : context.placement.holders) ASSERT_NE(holders[0].node, 0) << second;
  }
  EXPECT_EQ(computing().count(0), 0);
}

class TrailingNodeTest : public RebalancerTest {
 protected:
  TrailingNodeTest() {
    machines[0].round_trip = 10 * kMillisecond;
    machines[0].lag = 20;
    machines[3].lag = 100;
  }
};

TEST_F(TrailingNodeTest, ComputesOnUntilOneSpareKeepsUpAndGetsAllBackOnceItIsSteady) {
  EXPECT_THAT(play(4 * kSecond), ElementsAre(HasSubstr("from n0 to n3: that node is too slow"),
                                             HasSubstr("from n0 to n3: that node is too slow")));
  EXPECT_THAT(computing(), ElementsAre(0, 0, 1, 1, 3, 3));
  EXPECT_EQ(best_source(context, detector, 0, 3), 0) << "the twin has no time to spare";
  machines[3].lag = -8;
  play(kSecond);
  EXPECT_THAT(computing(), ElementsAre(1, 1, 3, 3));
  machines[0] = {};
  EXPECT_THAT(play(13 * kSecond), IsEmpty());
  EXPECT_THAT(computing(), ElementsAre(0, 0, 1, 1));
}

TEST_F(TrailingNodeTest, GetsNothingBackDuringALongSpellAndAllAfterIt) {
  machines[3].lag = -8;
  play(5 * kSecond);
  int seconds_on_trial = 0;
  for (int second = 0; second < 200; ++second) {
    play(kSecond);
    for (const Holders& holders : context.placement.holders) ASSERT_EQ(holders[0].node, 3) << second;
    seconds_on_trial += computing().contains(0) ? 1 : 0;
  }
  EXPECT_LT(seconds_on_trial, 30);
  machines[0] = {};
  play(270 * kSecond);
  EXPECT_THAT(computing(), ElementsAre(0, 0, 1, 1));
}

TEST_F(TrailingNodeTest, GoesToAnotherSpareIfTheFirstNeverKeepsUp) {
  EXPECT_THAT(play(14 * kSecond), ::testing::Contains(HasSubstr("does not move to n3")));
  EXPECT_THAT(computing(), ElementsAre(1, 1, 2, 2));
}

TEST_F(TrailingNodeTest, GoesAtOnceIfItsSpareDies) {
  play(4 * kSecond);
  machines[3].memory = -1;
  play(kSecond);
  EXPECT_THAT(computing(), ElementsAre(1, 1, 2, 2));
}

TEST_F(RebalancerTest, NothingGoesToANodeWithoutTheMemory) {
  machines[0].slowness = 2.2;
  machines[2].memory = 1;
  play(2 * kLongEnough);
  EXPECT_THAT(computing(), ElementsAre(0, 1, 1, 3));
}

struct PinnedModulesTest : RebalancerTest {
  PinnedModulesTest()
      : RebalancerTest([](myelin::Setup& setup) {
          for (ModuleSpec& module : setup.model.modules) module.nodes = {"n0", "n1"};
        }) {}
};

TEST_F(PinnedModulesTest, DoNotMove) {
  work = {0.5, 0.45};
  EXPECT_THAT(play(2 * kLongEnough), IsEmpty());
}

struct RunThatIsToStayTest : RebalancerTest {
  RunThatIsToStayTest() : RebalancerTest([](myelin::Setup& setup) { setup.options.stay = true; }) {}
};

TEST_F(RunThatIsToStayTest, MovesNothing) {
  work = {0.5, 0.45};
  EXPECT_THAT(play(2 * kLongEnough), IsEmpty());
}

struct SurveyedSparesTest : RebalancerTest {
  SurveyedSparesTest()
      : RebalancerTest([](myelin::Setup& setup) {
          setup.nodes[2].conditions = {.round_trip_ms = 9, .tail_ms = 9};
          setup.nodes[3].conditions = {.round_trip_ms = 4, .tail_ms = 4};
        }) {}
};

TEST_F(SurveyedSparesTest, TheNearerOneTakesAFailedNodesWholeLoop) {
  machines[0].memory = -1;
  play(2 * kSecond);
  EXPECT_THAT(computing(), ElementsAre(1, 1, 3, 3));
}

}  // namespace
}  // namespace myelin
