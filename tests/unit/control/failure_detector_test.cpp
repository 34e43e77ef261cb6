#include "control/notes.h"
#include "control/repair/repair.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

msg::Report report_of(std::uint64_t incarnation, std::int64_t serial) {
  return {.usage = {.incarnation = incarnation}, .serial = serial};
}

class FailureDetectorTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  FailureDetectorTest() { context.progress.phase = Phase::kRunning; }

  // What a leader with this detector would add to the log, after so long with those processes reporting.
  std::vector<std::string> noted(FailureDetector& leader, Nanos time,
                                 const std::map<NodeId, std::uint64_t>& processes) {
    run_for(time, [&] {
      for (const auto& [node, incarnation] : processes) leader.receive(node, report_of(incarnation, 0));
      leader.review();
    });
    std::vector<std::string> texts;
    for (const entry::Note& note : next_notes(*context.run, ledger, leader, members)) {
      ledger.apply(note);
      texts.push_back(note.text);
    }
    return texts;
  }

  FailureDetector detector{context};
  Ledger ledger{*context.run};
  std::vector<NodeId> members = context.members;
};

TEST_F(FailureDetectorTest, ARelayCannotBringBackAnOlderReportOrProcessOrASilentNode) {
  EXPECT_TRUE(detector.receive(3, report_of(1, 5), true));
  EXPECT_FALSE(detector.receive(3, report_of(1, 4), true));
  EXPECT_TRUE(detector.receive(3, report_of(2, 1)));
  EXPECT_FALSE(detector.receive(3, report_of(1, 6), true));
  EXPECT_TRUE(detector.receive(3, report_of(2, 2), true));
  run_for(kSecond, [] {});
  EXPECT_FALSE(detector.receive(3, report_of(2, 3), true));
  EXPECT_FALSE(detector.up(3));
}

TEST_F(FailureDetectorTest, EachEventIsNotedOnceWhoeverLeads) {
  EXPECT_THAT(noted(detector, kMillisecond, {{0, 1}, {1, 1}, {2, 1}, {3, 1}}), IsEmpty());
  members = {0, 1, 3};
  EXPECT_THAT(noted(detector, kSecond, {{0, 1}, {1, 1}, {3, 1}}),
              ElementsAre("n3 joins the input log", "n2 failed: silent"));
  FailureDetector successor(context);
  EXPECT_THAT(noted(successor, kMillisecond, {{0, 1}, {1, 1}, {3, 1}}), IsEmpty());
  EXPECT_THAT(noted(successor, 4 * kSecond, {{0, 1}, {1, 1}, {3, 1}}), IsEmpty());
  EXPECT_THAT(noted(successor, kMillisecond, {{2, 7}}), ElementsAre("n2 is back"));
  EXPECT_THAT(noted(successor, kMillisecond, {{2, 8}}), ElementsAre("n2 has restarted"));
  ledger.restore(ledger.snapshot());
  EXPECT_THAT(noted(successor, kMillisecond, {{2, 8}}), IsEmpty());
  ledger.apply(entry::Prepare{5, 100});
  EXPECT_THAT(noted(successor, kMillisecond, {{2, 9}}), IsEmpty());
}

// Module 0 is on nodes 0 and 1, and module 1 on nodes 2 and 3.
class SlowNodeTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  struct Pace {
    double speed = 1;
    double service_ms = 0.3;
    bool follows = false;  // takes its twin's blocks
    std::uint64_t events = 30'000'000;
    double computed = 0;
    HopStages stages;
    Nanos round_trip = 0;
    std::uint32_t pages_lacking = 0;

    // By its own doing.
    void slow_down() {
      speed = 0.1;
      service_ms = 10;
    }
  };

  explicit SlowNodeTest(std::uint32_t copies = 2, double work = 0.2) : LoneNode(two_pairs(copies, work)) {
    context.progress = {.phase = Phase::kRunning, .clock = 1};
    context.progress.end = 100'000;
    context.clock.observe({1, 0}, context.now, context.now);
    play(3 * kSecond);
  }
  static myelin::Setup two_pairs(std::uint32_t copies, double work) {
    myelin::Setup setup = testing::example_setup();
    setup.plan.homes[1] = {2, 3};
    setup.plan.work = {work, work};
    setup.options.copies = copies;
    return setup;
  }

  // The nodes that were ever too slow in that time.
  std::set<NodeId> play(Nanos time) {
    std::set<NodeId> slow;
    run_for(time, [&] {
      const auto due = static_cast<double>(context.run_time()) / kTickLength;
      for (NodeId node = 0; Pace & pace : paces) {
        const auto before = static_cast<Tick>(pace.computed);
        pace.computed = std::min(pace.computed + pace.speed, due);
        const auto tick = static_cast<Tick>(pace.computed);
        const auto held = pace.follows ? static_cast<Tick>(paces[node ^ 1U].computed) : tick;
        const bool live = node % 2 < context.run->options.copies;
        const auto cost = static_cast<Nanos>(pace.service_ms * kMillisecond);
        pace.stages.computing.add((tick - before) * cost, tick - before);
        const CopyStatus status{.module = node / 2,
                                .computed = tick,
                                .live = live,
                                .durable = held,
                                .held = held,
                                .lists_lacking = pace.pages_lacking,
                                .tick_cost = live ? cost : 0};
        detector.receive(node++, {.round_trip = pace.round_trip,
                                  .usage = {.stages = pace.stages},
                                  .copies = {{status, {{.activity = {.synaptic_events = pace.events}}}}}});
      }
      detector.review();
      for (NodeId node = 0; node < paces.size(); ++node) {
        if (detector.only_slow(node)) slow.insert(node);
      }
    });
    return slow;
  }

  std::string note() const {
    return next_notes(*context.run, Ledger(*context.run), detector, context.members).at(0).text;
  }

  FailureDetector detector{context};
  std::array<Pace, 4> paces;
};

TEST_F(SlowNodeTest, OneThatHoldsUpSavingIsReplacedWithinASecond) {
  paces[0].speed = 0.1;
  EXPECT_THAT(play(kSecond), ElementsAre(0));
  EXPECT_GE(repair_placement(context, detector).moves.at(0).holders.at(0).node, 2);
  EXPECT_EQ(note(), "n0 failed: too slow: it saves module eye later than the other holder");
}

TEST_F(SlowNodeTest, OneThatFetchesPagesMayTrailWhileTheyKeepComing) {
  paces[0].speed = 0.5;
  for (paces[0].pages_lacking = 100; paces[0].pages_lacking > 50; --paces[0].pages_lacking)
    EXPECT_THAT(play(100 * kMillisecond), IsEmpty());
  EXPECT_THAT(play(3 * kSecond), ElementsAre(0));
}

TEST_F(SlowNodeTest, OneThatTrailsByItsRoundTripsIsBlamedOnlyIfTheOthersAreShorter) {
  for (Pace& pace : paces) pace.round_trip = 200 * kMillisecond;
  paces[1].speed = 0;
  play(400 * kMillisecond);
  paces[1].speed = 1;
  EXPECT_THAT(play(3 * kSecond), IsEmpty());
  for (const NodeId node : {0, 2, 3}) paces[node].round_trip = 0;
  EXPECT_THAT(play(kSecond), ElementsAre(1));
}

TEST_F(SlowNodeTest, OneThatTakesItsTwinsBlocksHasLongerToCatchUp) {
  paces[0].slow_down();
  paces[0].follows = true;
  EXPECT_THAT(play(2 * kSecond), IsEmpty());
  EXPECT_THAT(play(kSecond), ElementsAre(0));
  EXPECT_EQ(note(), "n0 failed: too slow: it computes module eye later than the other holder");
}

TEST_F(SlowNodeTest, OneThatStaysALittleBehindAPunctualTwinIsReplaced) {
  paces[0].computed -= 12;
  paces[2].computed -= 6;
  paces[0].service_ms = paces[2].service_ms = 1;
  EXPECT_THAT(play(3 * kSecond), ElementsAre(0));
}

TEST_F(SlowNodeTest, OneThatIsLateForWaitingIsNotBlamedButTheOneThatItWaitsFor) {
  for (const NodeId node : {0, 2}) paces[node].computed -= 20;
  EXPECT_THAT(play(5 * kSecond), IsEmpty());
  paces[0].service_ms = 0.6;
  paces[2].service_ms = 1;
  EXPECT_THAT(play(3 * kSecond), ElementsAre(2));
}

TEST_F(SlowNodeTest, AUsualNodeIsNotBlamedForAnUnusuallyQuickTwin) {
  paces[0].computed -= 20;
  paces[1].service_ms = 0.05;
  EXPECT_THAT(play(5 * kSecond), IsEmpty());
}

TEST_F(SlowNodeTest, ARunThatStaysALittleLateBlamesNobody) {
  for (const Nanos stall : {100 * kMillisecond, 140 * kMillisecond}) {
    for (Pace& pace : paces) pace.speed = 0;
    play(stall);
    paces[0].computed -= 15;
    for (Pace& pace : paces) pace.speed = 1;
    EXPECT_THAT(play(5 * kSecond), IsEmpty());
  }
}

TEST_F(SlowNodeTest, ABurstAndTheCatchingUpAfterItBlameNobody) {
  paces[0].follows = true;
  paces[0].speed = 0.05;
  paces[1].speed = 0.1;
  EXPECT_THAT(play(5 * kSecond), IsEmpty());
  paces[0].speed = 2;
  paces[1].speed = 2.2;
  EXPECT_THAT(play(10 * kSecond), IsEmpty());
}

TEST_F(SlowNodeTest, InAnOverloadedRunNobodyIsBlamedForAModuleThatItsTwinComputesOnTime) {
  paces[2].slow_down();
  paces[3].slow_down();
  paces[0].speed = 0.1;
  EXPECT_THAT(play(5 * kSecond), IsEmpty());
}

bool saves_late(Slowness& slowness, Tick due, const CopyStatus& own) {
  const CopyStatus twin{.computed = due, .durable = due};
  slowness.see({.copies = {{{&own, due}, {&twin, due}}}, .due = due});
  return slowness.verdict().has_value();
}

TEST(Slowness, ANewHolderThatIsStillWritingItsTailIsNotBlamed) {
  Slowness slowness(RunOptions{});
  for (Tick due = 8000; due < 10'000; due += kBlockTicks)
    EXPECT_FALSE(saves_late(slowness, due, {.computed = -1, .durable = 1024, .held = 8000}));
}

TEST(Slowness, ACopyThatWasAwayForAMomentHasTimeToCatchUp) {
  Slowness slowness(RunOptions{});
  for (Tick due = 0; due <= 4000; due += 50) ASSERT_FALSE(saves_late(slowness, due, {.durable = due}));
  EXPECT_FALSE(saves_late(slowness, 4700, {.durable = 4000}));
  EXPECT_FALSE(saves_late(slowness, 4900, {.durable = 4000}));
  EXPECT_TRUE(saves_late(slowness, 5000, {.durable = 4000}));
}

TEST(Slowness, ANodeThatCatchesUpBetweenItsPausesIsBlamed) {
  Slowness slowness({.copies = 2});
  for (Tick due = 320; due < 5000; due += 320) {
    for (const auto& [later, lag] : {std::pair<Tick, Tick>(0, 300), {8, 0}}) {
      const CopyStatus own{.computed = due + later - lag, .durable = due + later - lag};
      const CopyStatus twin{.computed = due + later, .durable = due + later};
      slowness.see({.copies = {{{&own, due + later, 5}, {&twin, due + later, 0.3}}}, .due = due + later});
    }
  }
  EXPECT_TRUE(slowness.verdict().has_value());
}

TEST_F(SlowNodeTest, TheLagOfACopyThatHasGoneIsForgotten) {
  paces[0].speed = 0.1;
  play(kSecond);
  context.placement.holders[0] = {{2, true}, {1, true}, {0}};
  play(12 * kSecond);
  EXPECT_TRUE(detector.healthy(0));
}

TEST(ServiceMeter, AddsUpTheStagesOfATickAndIsNotMisledByARestart) {
  ServiceMeter meter;
  Nanos now = 0;
  for (const std::uint64_t incarnation : {1, 2}) {
    msg::Report report{.usage = {.incarnation = incarnation}};
    for (const ModuleId module : {0, 1})
      report.copies.push_back({{.module = module, .computed = 0, .tick_cost = 3 * kMillisecond}});
    for (int count = 0; count < 100; ++count) {
      HopStages& stages = report.usage.stages;
      stages.round_trip.add(20 * kMillisecond, 10);
      stages.waking.add(10 * kMillisecond, 50);
      stages.computing.add(50 * kMillisecond, 100);
      stages.stalled.add(10 * kMillisecond);
      meter.see(report, now += 50 * kMillisecond);
      ASSERT_NEAR(meter.service_ms(), count == 0 ? 0 : 1 + 0.1 + 0.5 + 0.2, 1e-6);
      ASSERT_NEAR(meter.threads_used(1), 3, 1e-6);
    }
  }
}

TEST_F(SlowNodeTest, OneThatIsSlowAgainIsPassedOverForLonger) {
  const auto recovers_within = [&](Nanos time) {
    paces[0].speed = 0.1;
    play(kSecond);
    paces[0].speed = 1000;
    play(time);
    return detector.healthy(0);
  };
  EXPECT_TRUE(recovers_within(12 * kSecond));
  EXPECT_FALSE(recovers_within(12 * kSecond));
}

TEST_F(SlowNodeTest, TheNextLeaderKeepsTheVerdictAndBlamesNoOther) {
  Ledger ledger(*context.run);
  ledger.apply(entry::Note{0, "n2 failed: too slow", NodeStanding{2, 0, true, true}});
  detector.review_as_noted(ledger);
  paces[0].speed = 0.1;
  EXPECT_THAT(play(5 * kSecond), ElementsAre(2));
}

TEST_F(SlowNodeTest, AVerdictThatIsLoggedAfterItsLeaderSteppedDownCountsOnce) {
  paces[0].speed = 0.1;
  play(kSecond);
  Ledger ledger(*context.run);
  detector.review_as_noted(ledger);
  EXPECT_TRUE(detector.healthy(0));
  ledger.apply(entry::Note{0, "n0 failed: too slow", NodeStanding{0, 0, true, true}});
  detector.review_as_noted(ledger);
  EXPECT_FALSE(detector.healthy(0));
  paces[0].speed = 1000;
  play(12 * kSecond);
  EXPECT_TRUE(detector.healthy(0));
}

struct SlowNodeAmongFullOnesTest : SlowNodeTest {
  SlowNodeAmongFullOnesTest() : SlowNodeTest(2, 0.6) {}
};

TEST_F(SlowNodeAmongFullOnesTest, ItKeepsItsModule) {
  paces[0].speed = 0.1;
  EXPECT_THAT(play(kSecond), ElementsAre(0));
  EXPECT_THAT(repair_placement(context, detector).moves, IsEmpty());
}

struct SlowNodeWithOneCopyTest : SlowNodeTest {
  SlowNodeWithOneCopyTest() : SlowNodeTest(1) {
    for (Pace& pace : paces) pace.speed = 0.1;
  }
};

TEST_F(SlowNodeWithOneCopyTest, TheOneThatOthersWaitForGivesWayToItsStandby) {
  paces[0].slow_down();
  EXPECT_THAT(play(kSecond), ElementsAre(0));
  EXPECT_EQ(repair_placement(context, detector).moves.at(0).holders.at(0), (Holder{1, true}));
  EXPECT_EQ(note(), "n0 failed: too slow: the other nodes wait for it");
}

TEST_F(SlowNodeWithOneCopyTest, OneThatRunsInFitsAndStartsIsBlamed) {
  std::set<NodeId> slow;
  for (int fit = 0; fit < 20; ++fit) {
    paces[0].stages.stalled.add(45 * kMillisecond);
    slow = play(50 * kMillisecond);
  }
  EXPECT_THAT(slow, ElementsAre(0));
}

TEST_F(SlowNodeWithOneCopyTest, NobodyIsBlamedWhenAllTakeAboutAsLong) {
  paces[0].service_ms = 6;
  paces[2].service_ms = 5;
  EXPECT_THAT(play(3 * kSecond), IsEmpty());
}

TEST_F(SlowNodeWithOneCopyTest, NobodyIsBlamedForASlowNetwork) {
  for (int round = 0; round < 100; ++round) {
    paces[0].stages.round_trip.add(40 * kMillisecond);
    paces[2].stages.round_trip.add(36 * kMillisecond);
    EXPECT_THAT(play(30 * kMillisecond), IsEmpty());
  }
}

TEST_F(SlowNodeWithOneCopyTest, ABurstAndTheCatchingUpAfterItBlameNobody) {
  paces[0].service_ms *= 20;
  paces[0].events *= 20;
  EXPECT_THAT(play(2 * kSecond), IsEmpty());
  for (Pace& pace : paces) pace.speed = 1.5;
  EXPECT_THAT(play(200 * kMillisecond), IsEmpty());
  paces[0].events /= 20;
  paces[0].service_ms /= 10;
  EXPECT_THAT(play(5 * kSecond), IsEmpty());
}

TEST_F(SlowNodeWithOneCopyTest, OneThatTakesOverALateModuleIsNotBlamedForIt) {
  play(2 * kSecond);
  const std::vector<Holder> holders = std::exchange(context.placement.holders[0], {{3, true}, {1}});
  play(kMillisecond);
  context.placement.holders[0] = holders;
  paces[0].slow_down();
  EXPECT_THAT(play(2 * kSecond), IsEmpty());
}

// A module that depends on no late one keeps time until its tail is full.
TEST_F(SlowNodeWithOneCopyTest, OneThatIsFarAheadOfTheOthersIsNotBlamed) {
  paces[0].speed = paces[1].speed = 1;
  play(5 * kSecond);
  paces[0].speed = paces[1].speed = 0.1;
  EXPECT_THAT(play(2 * kSecond), IsEmpty());
}

TEST_F(SlowNodeWithOneCopyTest, OneThatWaitsForAFailedOneIsNotBlamed) {
  context.placement.holders[0] = {{1, true}, {0}};
  paces[2].service_ms = 1;
  EXPECT_THAT(play(3 * kSecond), IsEmpty());
}

TEST_F(SlowNodeWithOneCopyTest, TheOnlyOneWithWorkIsMeasuredByItsOwnPast) {
  paces[2].service_ms = 0;
  paces[0].slow_down();
  EXPECT_THAT(play(kSecond), ElementsAre(0));
}

TEST_F(SlowNodeWithOneCopyTest, NobodyIsBlamedWhenAllAreBusy) {
  for (Pace& pace : paces) pace.slow_down();
  EXPECT_THAT(play(3 * kSecond), IsEmpty());
}

TEST_F(FailureDetectorTest, AMemberThatStoodStillListensBeforeItCallsOthersSilent) {
  noted(detector, 100 * kMillisecond, {{1, 1}, {2, 1}});
  run_for(5 * kSecond, [] {});
  detector.review();
  EXPECT_EQ(detector.trouble(1), "");
  noted(detector, kMillisecond, {{1, 1}});
  EXPECT_EQ(detector.trouble(1), "");
  EXPECT_EQ(detector.trouble(2), "silent");
}

}  // namespace
}  // namespace myelin
