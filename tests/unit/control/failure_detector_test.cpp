#include "control/notes.h"
#include "control/repair.h"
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
    int waits = 0;         // in so many ticks of ten
    bool follows = false;  // takes its twin's blocks
    std::uint64_t events = 30'000'000;
    double computed = 0;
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
        pace.computed = std::min(pace.computed + pace.speed, due);
        const auto tick = static_cast<Tick>(pace.computed);
        const auto held = pace.follows ? static_cast<Tick>(paces[node ^ 1U].computed) : tick;
        const CopyStatus status{.module = node / 2,
                                .computed = tick,
                                .live = node % 2 < context.run->options.copies,
                                .waiting_for = static_cast<Tick>(due) % 10 < pace.waits ? 0 : kNoFeed,
                                .durable = held,
                                .held = held};
        detector.receive(node++, {.copies = {{status, {{.activity = {.synaptic_events = pace.events}}}}}});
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

TEST_F(SlowNodeTest, OneThatTakesItsTwinsBlocksHasLongerToCatchUp) {
  paces[0].speed = 0.1;
  paces[0].follows = true;
  EXPECT_THAT(play(2 * kSecond), IsEmpty());
  EXPECT_THAT(play(kSecond), ElementsAre(0));
  EXPECT_EQ(note(), "n0 failed: too slow: it computes module eye later than the other holder");
}

TEST_F(SlowNodeTest, OneThatStaysALittleBehindAPunctualTwinIsReplaced) {
  paces[0].computed -= 12;
  paces[2].computed -= 6;
  EXPECT_THAT(play(3 * kSecond), ElementsAre(0));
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

TEST_F(SlowNodeTest, ANewHolderThatIsStillWritingItsTailIsNotBlamed) {
  LagWatch watch;
  const CopyStatus own{.computed = -1, .durable = 1024, .held = 8000};
  for (Tick due = 8000; due < 10'000; due += kBlockTicks) {
    const CopyStatus twin{.durable = due};
    watch.see({&own, due}, {&twin, due}, due);
    EXPECT_FALSE(watch.saves_late() || watch.computes_late());
  }
}

TEST(LagWatch, ACopyThatWasAwayForAMomentHasTimeToCatchUp) {
  LagWatch watch;
  const auto saves_late = [&](Tick due, Tick durable) {
    const CopyStatus own{.durable = durable};
    const CopyStatus twin{.durable = due};
    watch.see({&own, due}, {&twin, due}, due);
    return watch.saves_late();
  };
  for (Tick due = 0; due <= 4000; due += 50) ASSERT_FALSE(saves_late(due, due));
  EXPECT_FALSE(saves_late(4700, 4000));
  EXPECT_FALSE(saves_late(4900, 4000));
  EXPECT_TRUE(saves_late(5000, 4000));
}

TEST_F(SlowNodeTest, TheLagOfACopyThatHasGoneIsForgotten) {
  paces[0].speed = 0.1;
  play(kSecond);
  context.placement.holders[0] = {{2, true}, {1, true}, {0}};
  play(12 * kSecond);
  EXPECT_TRUE(detector.healthy(0));
}

TEST(CoreMeter, FollowsAProcessAndIsNotMisledByItsRestart) {
  CoreMeter meter;
  Nanos now = 0;
  for (const std::uint64_t incarnation : {1, 2}) {
    for (Nanos age = 0; age < 20 * kSecond; age += 50 * kMillisecond) {
      meter.see({.incarnation = incarnation, .usage = {.cpu = 3 * age}}, now += 50 * kMillisecond);
      ASSERT_TRUE(now < 15 * kSecond || std::abs(meter.average() - 3) < 0.01) << meter.average();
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
  paces[2].waits = 10;
  EXPECT_THAT(play(kSecond), ElementsAre(0));
  EXPECT_EQ(repair_placement(context, detector).moves.at(0).holders.at(0), (Holder{1, true}));
  EXPECT_EQ(note(), "n0 failed: too slow: the other nodes wait for it");
}

TEST_F(SlowNodeWithOneCopyTest, OneThatRunsInFitsAndStartsIsBlamedThoughItWaitsToo) {
  paces[0].waits = 4;
  paces[2].waits = 8;
  EXPECT_THAT(play(kSecond), ElementsAre(0));
}

TEST_F(SlowNodeWithOneCopyTest, NobodyIsBlamedWhenAllWaitAboutAsMuch) {
  paces[0].waits = 4;
  paces[2].waits = 5;
  EXPECT_THAT(play(3 * kSecond), IsEmpty());
}

TEST_F(SlowNodeWithOneCopyTest, NobodyIsBlamedForASlowNetwork) {
  paces[0].waits = 6;
  paces[2].waits = 10;
  EXPECT_THAT(play(3 * kSecond), IsEmpty());
}

TEST_F(SlowNodeWithOneCopyTest, ABurstAndTheCatchingUpAfterItBlameNobody) {
  paces[2].waits = 10;
  paces[0].events *= 20;
  EXPECT_THAT(play(2 * kSecond), IsEmpty());
  for (Pace& pace : paces) pace.speed = 1.5;
  EXPECT_THAT(play(200 * kMillisecond), IsEmpty());
  paces[0].events /= 20;
  EXPECT_THAT(play(5 * kSecond), IsEmpty());
}

TEST_F(SlowNodeWithOneCopyTest, OneThatTakesOverALateModuleIsNotBlamedForIt) {
  paces[2].waits = 10;
  paces[0].speed = paces[1].speed = 1;
  play(2 * kSecond);
  paces[0].computed = paces[1].computed = paces[2].computed;
  EXPECT_THAT(play(2 * kSecond), IsEmpty());
}

// A module that depends on no late one keeps time until its tail is full.
TEST_F(SlowNodeWithOneCopyTest, OneThatIsFarAheadOfTheOthersIsNotBlamed) {
  paces[2].waits = 10;
  paces[0].speed = paces[1].speed = 1;
  play(5 * kSecond);
  paces[0].speed = paces[1].speed = 0.1;
  EXPECT_THAT(play(2 * kSecond), IsEmpty());
}

TEST(PaceWatch, APunctualModuleDoesNotHideThatALateOneWaits) {
  for (const FeedId waiting_for : {FeedId{0}, kNoFeed}) {
    PaceWatch watch;
    for (Tick due = 0; due < 1000; due += kBlockTicks) {
      const CopyStatus punctual{.module = 0, .computed = due, .live = true};
      const CopyStatus late{.module = 1, .computed = due / 10, .live = true, .waiting_for = waiting_for};
      watch.see({.copies = {{punctual}, {late}}}, due);
    }
    EXPECT_TRUE(watch.slow());
    EXPECT_EQ(watch.waiting(), waiting_for == kNoFeed ? 0 : 1);
  }
}

TEST_F(SlowNodeWithOneCopyTest, NobodyIsBlamedWhenAllAreBusy) { EXPECT_THAT(play(3 * kSecond), IsEmpty()); }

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
