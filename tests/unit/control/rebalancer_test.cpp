#include "control/balancing/rebalancer.h"

#include "control/repair/lodging.h"
#include "control/repair/repair.h"
#include "unit/control/steered_run.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Holders = std::vector<Holder>;

constexpr Nanos kLongEnough = 12 * kSecond;

void tie_modules(Setup& setup, Tick delay) {
  std::string text;
  for (const char* name : {"a", "b"})
    text += fmt::format(
        "[[module]]\nname = '{}'\npopulation = [{{name = 'p', size = 2, cell = 'IF_curr_exp'}}]\n", name);
  for (const auto& [from, to] : {std::pair("a", "b"), {"b", "a"}})
    text += fmt::format(
        "[[projection]]\nfrom = '{}'\nto = '{}'\nconnect = 'one_to_one'\nweight = 1\ndelay = {}\n", from, to,
        delay);
  setup.model = parse_model(text);
  setup.options.sensor_modes.clear();
}

class RebalancerTest : public testing::SteeredRun {
 protected:
  explicit RebalancerTest(const std::function<void(myelin::Setup&)>& change = [](myelin::Setup&) {})
      : SteeredRun(change) {
    reports_times = true;
    play(kSecond);
  }

  std::vector<std::string> moves_in(Nanos time) {
    std::vector<std::string> reasons = play(time);
    std::erase_if(reasons,
                  [](const std::string& reason) { return reason.find(" moves from ") == reason.npos; });
    return reasons;
  }
};

TEST_F(RebalancerTest, LastingActivityIsSpreadOnceAndStaysSpreadWhenItEnds) {
  work = {0.5, 0.45};
  EXPECT_THAT(play(7 * kSecond), IsEmpty());
  EXPECT_THAT(moves_in(5 * kSecond),
              ElementsAre(HasSubstr("moves from n0 to n3: that node needs"), HasSubstr("from n1 to n2")));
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
  machines[3].lag = 100;
  play(kSecond);
  machines[3].lag = -8;
  play(kSecond);
  EXPECT_EQ(computing().count(0), 0);
  play(100 * kSecond);
  work = {0.45, 0.45};
  EXPECT_THAT(moves_in(30 * kSecond), ElementsAre(HasSubstr("to n2")));
  EXPECT_EQ(computing().count(0), 0);
}

TEST_F(RebalancerTest, AMachineThatTurnsBadIsLeftWithinASecondAndNothingMovesBack) {
  machines[0].stolen = 0.35;
  EXPECT_THAT(play(kSecond),
              ElementsAre(::testing::ContainsRegex("from n0 to n3: .* loses [0-9]+% of its time"),
                          HasSubstr("the move from n0 to n3 took")));
  EXPECT_THAT(computing(), ElementsAre(1, 1, 3, 3));
  EXPECT_THAT(context.placement.staying(0), ElementsAre(0, 1)) << "the keepers stay";
  machines[0].stolen = 0;
  EXPECT_THAT(play(300 * kSecond), IsEmpty());
}

TEST_F(RebalancerTest, AMachineSoSlowThatAllItsCopiesGiveWayIsLeftToo) {
  machines[0].slowness = 10;
  machines[0].lag = 200;
  machines[0].follows = true;
  EXPECT_THAT(moves_in(2 * kSecond), ElementsAre(HasSubstr("from n0 to n3")));
}

TEST_F(RebalancerTest, AMomentsStallMovesNothing) {
  for (int round = 0; round < 5; ++round) {
    machines[0].stolen = 0.9;
    EXPECT_THAT(play(100 * kMillisecond), IsEmpty());
    machines[0].stolen = 0;
    EXPECT_THAT(play(5 * kSecond), IsEmpty());
  }
}

TEST_F(RebalancerTest, BothTwinsLeaveAtOnceWhileTheRunIsLate) {
  machines[0].stolen = machines[1].stolen = 0.5;
  machines[0].lag = machines[1].lag = machines[2].lag = machines[3].lag = 200;
  play(kSecond);
  EXPECT_THAT(computing(), ElementsAre(2, 2, 3, 3));
}

TEST_F(RebalancerTest, SomeLostTimeMovesACopyOnlyOnceItsTwinLosesSomeToo) {
  machines[0].stolen = 0.18;
  EXPECT_THAT(play(30 * kSecond), IsEmpty());
  machines[1].stolen = 0.15;
  machines[3].memory = 1;
  EXPECT_THAT(moves_in(2 * kSecond), ElementsAre(HasSubstr("to n2")));
}

TEST_F(RebalancerTest, CopiesThatHaveJustMovedMoveAgainAtOnceIfTheirTwinIsBadToo) {
  machines[0].stolen = 0.35;
  play(kSecond);
  ASSERT_THAT(computing(), ElementsAre(1, 1, 3, 3));
  // The twin's machine is not to be left.
  machines[2].memory = 1;
  machines[3].stolen = 0.16;
  machines[0].stolen = 0;
  EXPECT_THAT(play(10 * kSecond), IsEmpty());
  machines[1].stolen = 0.2;
  EXPECT_THAT(moves_in(2 * kSecond), ElementsAre(HasSubstr("from n3 to n0")));
}

TEST_F(RebalancerTest, ASpareThatLostTimeOnlyAtWorkIsNotTriedAgainSoon) {
  machines[2].memory = 1;
  machines[0].stolen = 0.2;
  std::size_t trials = 0;
  for (int tenth = 0; tenth < 200; ++tenth) {
    machines[3].stolen = computing().contains(3) ? 0.6 : 0;
    for (const std::string& move : moves_in(kSecond / 10)) trials += move.find("to n3") != move.npos ? 1 : 0;
    machines[1].stolen = 0.15;
  }
  EXPECT_EQ(trials, 1);
}

TEST_F(RebalancerTest, ASpareThatIsAsBadGetsNothing) {
  machines[0].stolen = machines[2].stolen = machines[3].stolen = 0.3;
  EXPECT_THAT(play(20 * kSecond), IsEmpty());
  machines[2].stolen = 0;
  EXPECT_THAT(moves_in(5 * kSecond), ElementsAre(HasSubstr("from n0 to n2")));
}

TEST_F(RebalancerTest, AFullMachineGivesNothingToABadOneWithRoom) {
  machines[2].stolen = machines[3].stolen = 0.3;
  work = {0.45, 0.45};
  EXPECT_THAT(play(2 * kLongEnough), IsEmpty());
}

TEST_F(RebalancerTest, TheSpareWithTheBetterPastIsChosen) {
  machines[3].stolen = 0.5;
  play(20 * kSecond);
  machines[3].stolen = 0;
  play(5 * kSecond);
  machines[0].stolen = 0.6;
  EXPECT_THAT(moves_in(2 * kSecond), ElementsAre(HasSubstr("from n0 to n2")));
}

TEST_F(RebalancerTest, ACopyAvoidsTheMachineThatTurnsBadTogetherWithItsTwins) {
  // Neither spare has a better past, and the two that compute have no better place meanwhile.
  machines[0].stolen = machines[1].stolen = machines[2].stolen = machines[3].stolen = 0.1;
  play(kSecond);
  machines[2].memory = machines[3].memory = 1;
  for (const NodeId spare : {3, 2, 3, 2}) {
    machines[0].stolen = machines[2].stolen = machines[3].stolen = 0;
    machines[spare].stolen = 0.4;
    machines[1].stolen = spare == 3 ? 0.4 : 0;
    play(5 * kSecond);
  }
  machines[2].stolen = 0;
  play(20 * kSecond);
  machines[2].memory = machines[3].memory = 0;
  machines[0].stolen = 0.6;
  EXPECT_THAT(moves_in(2 * kSecond), ElementsAre(HasSubstr("from n0 to n2")));
}

TEST_F(RebalancerTest, NodesThatShareTheirCoresDoNotTradeWork) {
  for (Machine& machine : machines) machine.times.core_set = 7;
  machines[0].stolen = machines[1].stolen = 0.4;
  EXPECT_THAT(play(30 * kSecond), IsEmpty());
}

TEST_F(RebalancerTest, MachinesThatTurnBadUnderAnyWorkAreSoonTriedOnlyRarely) {
  std::size_t moves = 0;
  for (int tenth = 0; tenth < 1200; ++tenth) {
    for (NodeId node = 0; node < machines.size(); ++node)
      machines[node].stolen = computing().contains(node) ? 0.3 : 0;
    moves += moves_in(kSecond / 10).size();
  }
  EXPECT_LE(moves, 2 * 12) << "one in 10 s for each copy";
}

TEST_F(RebalancerTest, AGuestThatFailsHandsTheCopiesOnAndASnapshotKeepsItsPlace) {
  machines[0].slowness = 2.2;
  play(kLongEnough);
  ledger.restore(ledger.snapshot());
  context.placement = ledger.placement();
  EXPECT_THAT(computing(), ElementsAre(1, 1, 3, 3));
  machines[3].memory = -1;
  play(4 * kSecond);
  EXPECT_THAT(computing(), ElementsAre(1, 1, 2, 2));
}

TEST_F(RebalancerTest, ASlowGuestThatNoMoveRelievesHandsItsCopiesBack) {
  machines[0].stolen = 0.7;
  machines[2].memory = 1;
  play(kLongEnough);
  ASSERT_THAT(computing(), ElementsAre(1, 1, 3, 3));
  machines[3].round_trip = 10 * kMillisecond;
  machines[3].lag = 20;
  play(8 * kSecond);
  EXPECT_TRUE(detector.ever_slow(3));
  EXPECT_EQ(computing().count(3), 0);
}

TEST_F(RebalancerTest, ANodeWithALongRoundTripGivesAllToOneSpare) {
  machines[1].round_trip = 2 * kMillisecond;
  EXPECT_THAT(play(kLongEnough), IsEmpty());
  machines[1].round_trip = 6 * kMillisecond;
  EXPECT_THAT(moves_in(3 * kSecond), ElementsAre(HasSubstr("round trip")));
  EXPECT_THAT(computing(), ElementsAre(0, 0, 3, 3)) << "node 2 is a member of the input log";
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

TEST_F(RebalancerTest, AHomeThatDoesNotKeepUpIsGivenUp) {
  machines[2].lag = 20;
  ledger.apply(entry::Place{{{0, context.placement.holders[0], {2, 1}}}});
  context.placement = ledger.placement();
  play(kSecond);
  EXPECT_THAT(computing(), ElementsAre(0, 0, 1, 1, 2));
  EXPECT_THAT(play(8 * kSecond), ElementsAre(HasSubstr("stays where it is")));
  EXPECT_THAT(computing(), ElementsAre(0, 0, 1, 1));
}

TEST_F(RebalancerTest, ACopyThatOnlyStoredUnderAnEarlierReleaseComputes) {
  ledger.apply(entry::Place{{{0, {{0, true}, {.node = 1, .unused = true}}}}});
  context.placement = ledger.placement();
  play(kSecond);
  EXPECT_THAT(computing(), ElementsAre(0, 0, 1, 1));
}

// Either spare would be too full with both modules.
class SlowSparesTest : public RebalancerTest {
 protected:
  explicit SlowSparesTest(Tick delay = 10)
      : RebalancerTest([delay](myelin::Setup& setup) {
          for (const NodeId spare : {2, 3}) setup.nodes[spare].speed = 0.4F;
          tie_modules(setup, delay);
        }) {
    machines[2].slowness = machines[3].slowness = 2.5;
  }
};

TEST_F(SlowSparesTest, TheyShareABadMachinesCopiesUntilOneMachineCanTakeAllAgain) {
  machines[0].stolen = 0.3;
  EXPECT_THAT(moves_in(2 * kSecond), ElementsAre(HasSubstr("no one machine"), HasSubstr("no one machine")));
  EXPECT_THAT(computing(), ElementsAre(1, 1, 2, 3));
  EXPECT_THAT(moves_in(20 * kSecond), IsEmpty());
  machines[0].stolen = 0;
  play(20 * kSecond);
  EXPECT_THAT(computing(), ElementsAre(0, 0, 1, 1));
}

struct SlowSparesAndAShortLoopTest : SlowSparesTest {
  SlowSparesAndAShortLoopTest() : SlowSparesTest(2) {}
};

TEST_F(SlowSparesAndAShortLoopTest, TheLoopIsNotCut) {
  machines[0].stolen = 0.3;
  EXPECT_THAT(moves_in(kLongEnough), IsEmpty());
}

TEST_F(SlowSparesAndAShortLoopTest, NoneGetsMoreThanItsThreadsCanCompute) {
  work = {0.22, 0.22};
  play(kLongEnough);
  machines[0].stolen = 0.7;
  EXPECT_THAT(moves_in(2 * kSecond), IsEmpty());
}

class ScatteredCopiesTest : public RebalancerTest {
 protected:
  explicit ScatteredCopiesTest(Tick delay = 10)
      : RebalancerTest([delay](myelin::Setup& setup) { tie_modules(setup, delay); }) {}

  // Only the first copy arrives on n3 before that turns out worse than n0.
  void call_a_move_off_halfway() {
    machines[0].stolen = 0.3;
    machines[2].memory = 1;
    Holders holders = context.placement.holders[0];
    lodge(holders, 0, 3);
    ledger.apply(entry::Place{{{0, holders}}});
    context.placement = ledger.placement();
    machines[3].stolen = 0.3;
  }
};

TEST_F(ScatteredCopiesTest, TheyComeTogetherOnAGoodMachineAndStay) {
  call_a_move_off_halfway();
  play(kSecond);
  machines[0].stolen = machines[3].stolen = 0;
  play(kLongEnough);
  EXPECT_EQ(std::max(computing().count(0), computing().count(3)), 2);
  EXPECT_THAT(play(100 * kSecond), IsEmpty());
}

struct ShortLoopTest : RebalancerTest {
  ShortLoopTest() : RebalancerTest([](myelin::Setup& setup) { tie_modules(setup, 2); }) {}
};

TEST_F(ShortLoopTest, ItIsCutForLoadOnlyWhileTheRoundTripIsShort) {
  for (Machine& machine : machines) machine.round_trip = 4 * kMillisecond;
  work = {0.5, 0.45};
  EXPECT_THAT(play(30 * kSecond), IsEmpty());
  for (Machine& machine : machines) machine.round_trip = kMillisecond;
  play(kLongEnough);
  EXPECT_THAT(computing(), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(play(100 * kSecond), IsEmpty());
}

struct CutLoopTest : ScatteredCopiesTest {
  CutLoopTest() : ScatteredCopiesTest(2) {}
};

TEST_F(CutLoopTest, ItIsMendedAtOnceEvenAmongBadMachines) {
  call_a_move_off_halfway();
  EXPECT_THAT(moves_in(kSecond), ElementsAre(HasSubstr("a short loop is cut")));
  EXPECT_EQ(std::max(computing().count(0), computing().count(3)), 2);
}

// Module 0 is on nodes 0 and 1, and module 1 on nodes 2 and 3. Node 4 is the only spare.
struct TwoPairsTest : RebalancerTest {
  TwoPairsTest()
      : RebalancerTest([](myelin::Setup& setup) {
          setup.nodes.push_back({.name = "n4", .machine = 4});
          setup.plan.homes = {{0, 1}, {2, 3}};
        }) {
    work = {0.45, 0.45};
    play(kLongEnough);
  }

  bool has_a_good_machine(ModuleId module) const {
    return std::ranges::any_of(std::array{0, 1}, [&](std::size_t slot) {
      const NodeId node = context.placement.computer(module, slot);
      return node == 2 || node == 3;
    });
  }
};

TEST_F(TwoPairsTest, AModuleOnTwoBadMachinesGetsOneOfAnothersTwoGoodOnes) {
  machines[0].stolen = machines[1].stolen = machines[4].stolen = 0.3;
  EXPECT_THAT(moves_in(40 * kSecond), ElementsAre(HasSubstr("need that machine more"), ::testing::_));
  EXPECT_TRUE(has_a_good_machine(0));
  EXPECT_TRUE(has_a_good_machine(1));
  EXPECT_THAT(play(200 * kSecond), IsEmpty());
}

TEST_F(TwoPairsTest, ALongRoundTripThatShowsOnlyAtWorkCountsLikewise) {
  machines[0].round_trip = machines[1].round_trip = machines[4].round_trip = 6 * kMillisecond;
  play(60 * kSecond);
  EXPECT_TRUE(has_a_good_machine(0));
  EXPECT_TRUE(has_a_good_machine(1));
}

// The two modules are in a loop of reach 6, which the plan has cut.
struct PlannedCutTest : RebalancerTest {
  explicit PlannedCutTest(double each = 0.3, Tick delay = 2)
      : RebalancerTest([delay](myelin::Setup& setup) {
          setup.nodes.push_back({.name = "n4", .machine = 4});
          setup.plan.homes = {{0, 1}, {2, 3}};
          tie_modules(setup, delay);
        }) {
    work = {each, each};
    play(kLongEnough);
  }
  void set_round_trips(Nanos time) {
    for (Machine& machine : machines) machine.round_trip = time;
  }
};

TEST_F(PlannedCutTest, ItIsMadeWholeOnceRoundTripsAreLongAndStaysSo) {
  EXPECT_THAT(play(30 * kSecond), IsEmpty());
  set_round_trips(3 * kMillisecond);
  EXPECT_THAT(moves_in(3 * kSecond), ::testing::Each(HasSubstr("too little time")));
  for (const std::size_t slot : {0, 1})
    EXPECT_EQ(context.placement.computer(0, slot), context.placement.computer(1, slot));
  set_round_trips(kMillisecond);
  EXPECT_THAT(play(100 * kSecond), IsEmpty());
}

struct HeavyPlannedCutTest : PlannedCutTest {
  explicit HeavyPlannedCutTest(Tick delay = 2) : PlannedCutTest(0.45, delay) {
    set_round_trips(3 * kMillisecond);
    play(kLongEnough);
    machines[0].round_trip = 5 * kMillisecond;
  }
};

TEST_F(HeavyPlannedCutTest, ItStaysCutAndLeavesAMachineWithALongerRoundTrip) {
  EXPECT_THAT(moves_in(30 * kSecond), ElementsAre(HasSubstr("from n0 to n4")));
}

struct SlackPlannedCutTest : HeavyPlannedCutTest {
  SlackPlannedCutTest() : HeavyPlannedCutTest(10) {}
};

TEST_F(SlackPlannedCutTest, ThatMachineIsGoodEnough) { EXPECT_THAT(play(30 * kSecond), IsEmpty()); }

TEST_F(TwoPairsTest, ABadMachinesCopiesGoToAMiddlingSpareAndDoNotFillAGoodBusyMachine) {
  work = {0.3, 0.3};
  machines[2].stolen = machines[3].stolen = 0.03;
  machines[4].stolen = 0.1;
  play(kLongEnough);
  machines[0].stolen = 0.4;
  EXPECT_THAT(moves_in(5 * kSecond), ElementsAre(HasSubstr("from n0 to n4")));
  machines[1].stolen = 0.4;
  EXPECT_THAT(moves_in(5 * kSecond), ::testing::Not(::testing::Contains(HasSubstr("no one machine"))));
}

TEST_F(TwoPairsTest, NoGoodMachineIsVacatedForAModuleThatHasOne) {
  machines[0].stolen = machines[4].stolen = 0.3;
  EXPECT_THAT(play(200 * kSecond), IsEmpty());
}

struct PinnedSlowNodeTest : RebalancerTest {
  PinnedSlowNodeTest()
      : RebalancerTest([](myelin::Setup& setup) {
          for (ModuleSpec& module : setup.model.modules) module.nodes = {"n0", "n1"};
        }) {
    machines[0].round_trip = 10 * kMillisecond;
    machines[0].lag = 20;
    play(5 * kSecond);
  }
};

TEST_F(PinnedSlowNodeTest, GetsAllBackOnceItIsSteady) {
  EXPECT_THAT(computing(), ElementsAre(1, 1, 3, 3));
  machines[0] = {};
  EXPECT_THAT(play(13 * kSecond), IsEmpty());
  EXPECT_THAT(computing(), ElementsAre(0, 0, 1, 1));
}

TEST_F(PinnedSlowNodeTest, GetsNothingBackDuringALongSpellAndAllAfterIt) {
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

class TrailingNodeTest : public RebalancerTest {
 protected:
  TrailingNodeTest() {
    machines[0].round_trip = 10 * kMillisecond;
    machines[0].lag = 20;
    machines[3].lag = 100;
  }
};

TEST_F(TrailingNodeTest, ComputesOnUntilOneSpareKeepsUp) {
  EXPECT_THAT(play(2 * kSecond), ElementsAre(HasSubstr("from n0 to n3")));
  EXPECT_THAT(computing(), ElementsAre(0, 0, 1, 1, 3, 3));
  EXPECT_EQ(best_source(context, detector, 0, 3), 0) << "the twin has no time to spare";
  machines[3].lag = -8;
  play(kSecond);
  EXPECT_THAT(computing(), ElementsAre(1, 1, 3, 3));
  EXPECT_THAT(play(200 * kSecond), IsEmpty());
  EXPECT_FALSE(detector.ever_slow(0));
}

TEST_F(TrailingNodeTest, GoesToAnotherSpareIfTheFirstNeverKeepsUp) {
  EXPECT_THAT(play(5 * kSecond), ::testing::Contains(HasSubstr("from n0 to n3 is called off")));
  EXPECT_THAT(computing(), ElementsAre(1, 1, 2, 2));
}

TEST_F(TrailingNodeTest, GoesAtOnceIfItsSpareDies) {
  play(2 * kSecond);
  machines[3].memory = -1;
  play(kSecond);
  EXPECT_THAT(computing(), ElementsAre(1, 1, 2, 2));
}

TEST_F(RebalancerTest, NothingGoesToANodeWithoutTheMemory) {
  machines[0].slowness = 2.2;
  machines[3].memory = 1;
  play(kLongEnough);
  EXPECT_THAT(computing(), ElementsAre(1, 1, 2, 2));
}

TEST_F(RebalancerTest, NothingGoesToANodeThatIsBeingDrained) {
  context.progress.draining = {3};
  machines[0].stolen = 0.5;
  play(kLongEnough);
  EXPECT_THAT(computing(), ElementsAre(1, 1, 2, 2));
}

struct ZonedSparesTest : RebalancerTest {
  ZonedSparesTest()
      : RebalancerTest([](myelin::Setup& setup) {
          for (NodeId node = 0; node < 4; ++node) setup.nodes[node].zone = node % 2 == 0 ? "east" : "west";
        }) {}
};

TEST_F(ZonedSparesTest, ACopyStaysOutOfItsTwinsZone) {
  machines[0].stolen = 0.5;
  play(kLongEnough);
  EXPECT_THAT(computing(), ElementsAre(1, 1, 2, 2));
}

struct PinnedModulesTest : RebalancerTest {
  PinnedModulesTest()
      : RebalancerTest([](myelin::Setup& setup) {
          for (ModuleSpec& module : setup.model.modules) module.nodes = {"n0", "n1"};
        }) {}
};

TEST_F(PinnedModulesTest, DoNotMove) {
  work = {0.5, 0.45};
  machines[0].stolen = 0.3;
  EXPECT_THAT(play(2 * kLongEnough), IsEmpty());
}

struct RunThatIsToStayTest : RebalancerTest {
  RunThatIsToStayTest() : RebalancerTest([](myelin::Setup& setup) { setup.options.stay = true; }) {}
};

TEST_F(RunThatIsToStayTest, MovesNothing) {
  work = {0.5, 0.45};
  machines[0].stolen = 0.3;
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
