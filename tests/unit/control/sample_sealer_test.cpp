#include "control/input_log/sample_sealer.h"

#include <cmath>

#include "model/intervention.h"
#include "model/limits.h"
#include "protocol/step_repeat.h"
#include "unit/control/sealer_fixture.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

TEST_F(SampleSealerTest, AnswersOnlyOnceTheLogHasAgreed) {
  offer(0);
  wait(20);
  EXPECT_THAT(answers(), IsEmpty());
  commit();
  EXPECT_THAT(answers(), ElementsAre("0 accepted"));
  EXPECT_THAT(ledger.samples(0).since(0).floats_at(0), ElementsAre(1, 2));
}

TEST_F(SampleSealerTest, NeverSealsATickWithoutASampleBeforeItsDeadline) {
  for (Tick now = 1; now < 50; ++now) {
    wait(1);
    commit();
    ASSERT_LE(sealed(), std::max<Tick>(now - 4, 0));
    ASSERT_GE(sealed(), now - 8 - kGrace);
  }
}

TEST_F(SampleSealerTest, ASampleAfterItsDeadlineIsLateWhetherItsTickIsSealedOrNot) {
  wait(20);
  commit();
  offer(3);
  run_for(20 * kTickLength, [] {});
  offer(30);
  wait(kGrace);
  commit();
  EXPECT_THAT(answers(), ElementsAre("3 late", "30 late"));
  EXPECT_EQ(ledger.progress().totals.inputs_late, 2);
  EXPECT_EQ(ledger.samples(0).count(), 0);
}

TEST_F(SampleSealerTest, TheFirstSampleStandsAndARetryGetsTheSameAnswer) {
  offer(0);
  offer(0, {3, 4});
  wait(20);
  offer(1);
  offer(1);
  commit();
  const std::vector<std::string> first = answers();
  EXPECT_THAT(first, ElementsAre("0 accepted", "0 tick 0 already has another sample", "1 late"));
  offer(0);
  offer(0, {3, 4});
  offer(1);
  EXPECT_EQ(answers(), first);
  EXPECT_THAT(log.proposals, IsEmpty());
}

TEST_F(SampleSealerTest, RefusesBadSamplesAndLogsNone) {
  offer(0, {1});
  offer(0, {1, NAN});
  offer(0, {}, Kind::kNothing);
  offer(INT64_MIN);
  offer(INT64_MAX);
  EXPECT_THAT(answers(), ElementsAre(HasSubstr("has 2 channels, not 1"), HasSubstr("not finite"),
                                     HasSubstr("not a sample"), HasSubstr("before the run"),
                                     HasSubstr("the run ends before")));
  wait(20);
  commit();
  EXPECT_EQ(ledger.outcome(0, 0), kNoSample);
}

TEST_F(SampleSealerTest, ANewLeaderAcceptsWhatItGotInTimeAsAFollower) {
  log.reign = 0;
  offer(0);
  wait(20);
  offer(1);
  EXPECT_THAT(log.proposals, IsEmpty());
  log.reign = 2;
  wait(1);
  commit();
  EXPECT_THAT(answers(), ElementsAre("0 accepted", "1 late"));
}

TEST_F(SampleSealerTest, AStalledLeaderAcceptsWhatAFollowerHadInTime) {
  wait(4);
  run_for(30 * kTickLength, [] {});
  sealer.poll(true);
  for (const Tick tick : {4, 5, 6}) offer(tick);
  hear_witness(1, 4);
  hear_witness(kFirstClient, 6);
  end_hearing();
  wait(20);
  commit();
  EXPECT_THAT(answers(), ElementsAre("4 accepted", "5 late", "6 late"));
}

TEST_F(SampleSealerTest, AStallTooShortForAHearingLeavesTheWitnessesTheirGrace) {
  wait(4);
  run_for(20 * kTickLength, [] {});
  sealer.poll(true);
  for (const Tick tick : {4, 5}) offer(tick);
  hear_witness(1, 4);
  wait(20);
  commit();
  EXPECT_THAT(answers(), ElementsAre("4 accepted", "5 late"));
}

TEST_F(SampleSealerTest, ALeaderThatHearsNobodyForAWhileWaitsForTheWitnesses) {
  wait(4);
  log.deaf_since = context.now;
  wait(15);
  log.deaf_since = kNever;
  for (const Tick tick : {4, 5}) offer(tick);
  wait(1);
  hear_witness(1, 4);
  wait(2);
  commit();
  EXPECT_THAT(answers(), ElementsAre("4 accepted", "5 late"));
}

TEST_F(SampleSealerTest, ASlowTakeOverDoesNotWaitAsLongAgainForTheLostLeader) {
  log.reign = 0;
  wait(32);
  testify(1, lead_after_outage(), {});
  wait(10);
  commit();
  EXPECT_GE(sealed(), 32);
}

TEST_F(SampleSealerTest, AFollowerBearsWitnessOnlyToWhatCameInTimeAndIsNotSealed) {
  log.reign = 0;
  for (const Tick tick : {1, 4}) offer(tick);
  log.proposals = {entry::Seal{0, 0, 4, {{1, {1, 2}}}}};
  commit();
  sent.clear();
  wait(11);
  offer(5);
  wait(50);
  ASSERT_EQ(sent.size(), 1);
  const auto& offers = std::get<msg::Offers>(sent[0].second);
  EXPECT_TRUE(offers.witnessed);
  ASSERT_EQ(offers.offers.size(), 1);
  EXPECT_EQ(offers.offers[0].sample.tick, 4);
}

TEST_F(SampleSealerTest, ASampleThatLayUnreadIsJudgedByItsArrivalWhicheverCopyIsReadFirst) {
  wait(4);
  run_for(20 * kTickLength, [] {});
  offer(4);
  unread = 16 * kTickLength;
  for (const Tick tick : {4, 5}) offer(tick);
  unread = 12 * kTickLength;
  offer(6);
  wait(20);
  commit();
  EXPECT_THAT(answers(), ElementsAre("4 accepted", "5 accepted", "6 late"));
}

TEST_F(SampleSealerTest, AFollowerThatWakesBearsWitnessToWhatLayUnread) {
  log.reign = 0;
  wait(20);
  unread = 16 * kTickLength;
  offer(4);
  EXPECT_EQ(witnessed().size(), 1);
}

TEST_F(SampleSealerTest, AFollowerCountsTheLateSamplesThatItHadInTime) {
  log.reign = 0;
  for (const Tick tick : {1, 2}) offer(tick);
  wait(20);
  offer(3);
  log.proposals = {entry::Seal{0, 0, 4, {{1, {1, 2}}}, {{2, {1, 2}}, {3, {1, 2}}}}};
  commit();
  EXPECT_THAT(answers(), ElementsAre("1 accepted", "2 late", "3 late"));
  EXPECT_EQ(sealer.refused_in_time(), 1);
}

TEST_F(SampleSealerTest, AFollowerAsksForTheLeadOnlyIfItsWordGoesUnheededOften) {
  log.reign = 0;
  const auto pleas_after_refusals = [&](Tick gap) {
    sent.clear();
    for (int refusal = 0; refusal < 8; ++refusal) {
      context.clock.observe({1, context.run_time()}, context.now, context.now);
      const Tick tick = (context.run_time() - context.progress.origin) / kTickLength;
      offer(tick);
      wait(10);
      log.proposals = {entry::Seal{0, sealed(), tick + 1, {}, {{tick, {1, 2}}}}};
      commit();
      wait(gap);
    }
    return std::ranges::count_if(
        sent, [](const auto& each) { return std::holds_alternative<msg::HandOver>(each.second); });
  };
  EXPECT_EQ(pleas_after_refusals(1000), 0);
  EXPECT_EQ(pleas_after_refusals(1), 1);
  EXPECT_EQ(sealer.refused_in_time(), 16);
}

TEST_F(SampleSealerTest, AMarkerSaysWhenItsSampleLeftAndArrived) {
  wait(20);
  msg::Offers offers{.offers = {{.sample = {4, {1, 2}}, .departure = SampleDeparture{15'000, 700}}}};
  sealer.receive(kFirstClient, offers);
  sealer.poll(true);
  const SampleTrace trace = std::get<entry::Seal>(log.proposals.back()).traces.at(0);
  EXPECT_EQ(std::tuple(trace.tick, trace.departure.left_us, trace.arrived_us), std::tuple(4, 15'000, 16'000));
}

class DistantSealerTest : public SampleSealerTest {
 protected:
  DistantSealerTest() : SampleSealerTest(with_slow_network()) {}
  static myelin::Setup with_slow_network() {
    myelin::Setup setup = with_mode(SensorMode::kLive);
    setup.plan.one_way_ms = 1.5;
    return setup;
  }
};

TEST_F(DistantSealerTest, SealsEveryTwoTicks) {
  wait(1);
  for (const Tick tick : {0, 1}) offer(tick);
  commit();
  EXPECT_EQ(sealed(), 2);
}

TEST_F(SampleSealerTest, AFarFollowerBearsWitnessSoThatItsWordArrivesByTheDeadline) {
  constexpr Tick kOneWay = 10;
  log.reign = 0;
  wait(2 * kOneWay);
  context.clock = {};
  context.clock.observe({1, kOneWay * kTickLength}, 0, context.now);
  offer(43);
  wait(43 + 5 - kOneWay - 2 * kOneWay - 1);
  EXPECT_THAT(witnessed(), IsEmpty());
  wait(2);
  EXPECT_EQ(witnessed().size(), 1);
}

TEST_F(SampleSealerTest, AMemberThatHearsNoTimekeeperAllowsForDrift) {
  log.reign = 0;
  wait(300);
  offer(296);
  offer(299);
  log.reign = 2;
  wait(20);
  end_hearing();
  commit();
  EXPECT_THAT(answers(), ElementsAre("296 late", "299 accepted"));
}

TEST_F(SampleSealerTest, ProposesAgainWhatAnEarlierReignLost) {
  offer(0);
  wait(20);
  log.proposals.clear();
  log.reign = 2;
  wait(1);
  commit();
  EXPECT_THAT(answers(), ElementsAre("0 accepted"));
}

TEST_F(SampleSealerTest, AFollowerHandsTheLeaderASampleThatItSealedWithout) {
  log.reign = 0;
  offer(2);
  log.proposals = {entry::Seal{0, 0, 4}};
  commit();
  ASSERT_EQ(sent.size(), 1);
  EXPECT_EQ(sent[0].first, 1);
  EXPECT_EQ(std::get<msg::Offers>(sent[0].second).offers.at(0).sample.tick, 2);
}

TEST_F(SampleSealerTest, ASampleThatAStopRefusedDoesNotActAfterTheResume) {
  log.reign = 0;
  offer(10);
  // A slow follower applies all of these at once, and reads a second sample only afterwards.
  log.proposals = {entry::Stop{}, entry::Prepare{2, 50'000}, entry::Start{}};
  context.clock.observe({2, 0}, 0, 0);
  commit();
  offer(11);
  senders_clock = 2;
  offer(12);
  log.reign = 2;
  wait(30);
  commit();
  EXPECT_THAT(answers(), ElementsAre("12 accepted"));
}

// It is the client that refuses it, since a member's refusal would not bind one that gets a copy later.
TEST_F(SampleSealerTest, ASampleThatIsTooFarAheadIsNeitherAnsweredNorLogged) {
  const Tick furthest = 2 * msg::kMaxTicksAhead;
  offer(furthest);
  offer(furthest + 1);
  wait(furthest + 20);
  commit();
  ASSERT_GT(sealed(), furthest + 1);
  EXPECT_THAT(answers(), ElementsAre("20000 accepted"));
  EXPECT_EQ(ledger.outcome(0, furthest + 1), kNoSample);
}

TEST_F(SampleSealerTest, AFollowerKeepsTheEarliestSampleThatAClientMaySendAndSaysSo) {
  log.reign = 0;
  msg::Offers offers{.offers = {{{msg::kMaxTicksAhead, {1, 2}}}, {{3 * msg::kMaxTicksAhead, {1, 2}}}},
                     .clock = 1,
                     .asked = 77};
  sealer.receive(kFirstClient, offers);
  sealer.poll(true);
  const auto& told = std::get<msg::Answers>(sent.at(0).second);
  EXPECT_EQ(told.asked, 77);
  EXPECT_THAT(told.held, ElementsAre(std::pair(msg::kMaxTicksAhead, fingerprint(std::vector<float>{1, 2}))));
  log.reign = 2;
  wait(msg::kMaxTicksAhead + 20);
  commit();
  EXPECT_THAT(answers(), ElementsAre("10000 accepted"));
}

TEST_F(SampleSealerTest, AMemberWithoutTheClockJudgesASampleOnceItHasIt) {
  log.reign = 0;
  context.clock = {};
  offer(30);
  wait(20);
  offer(2);
  context.clock.observe({1, context.now}, context.now, context.now);
  wait(30);
  const std::vector<msg::Offer> offers = witnessed();
  ASSERT_EQ(offers.size(), 1);
  EXPECT_EQ(offers[0].sample.tick, 30);
}

TEST_F(SampleSealerTest, AJumpOfAMembersOwnClockDoesNotMakeALateSamplePunctual) {
  log.reign = 0;
  context.clock = {};
  wait(20);
  offer(2);
  wait(1);
  const Nanos time = context.now;
  run_for(kSecond, [] {});
  context.clock.observe({1, time}, context.now, context.now);
  log.reign = 2;
  wait(30);
  commit();
  EXPECT_THAT(answers(), ElementsAre("2 late"));
}

TEST_F(SampleSealerTest, NorDoesAJumpOfAFewMilliseconds) {
  log.reign = 0;
  context.clock = {};
  wait(20);
  for (const Tick tick : {12, 20}) offer(tick);
  wait(1);
  const Nanos time = context.now;
  run_for(4 * kMillisecond, [] {});  // only on this member's clock
  context.clock.observe({1, time}, context.now, context.now);
  log.reign = 2;
  wait(30);
  commit();
  EXPECT_THAT(answers(), ElementsAre("12 late", "20 accepted"));
}

TEST_F(SampleSealerTest, ANewLeaderDropsAVerdictThatRestedOnAHeldUpReadingOfTheClock) {
  log.reign = 0;
  context.clock = {};
  wait(20);
  context.clock.observe({1, 12 * kMillisecond}, 12 * kMillisecond, context.now);
  for (const Tick tick : {12, 13, 16}) offer(tick);
  hear_witness(1, 13);
  context.clock.observe({1, context.now}, context.now, context.now);
  log.reign = 2;
  wait(30);
  commit();
  EXPECT_THAT(answers(), ElementsAre("12 late", "13 accepted", "16 accepted"));
}

TEST_F(SampleSealerTest, ASendersClockTellsAPauseFromAJump) {
  constexpr Nanos kSenderAhead = 77 * kSecond;
  log.reign = 0;
  context.clock = {};
  wait(20);
  for (const Tick tick : {2, 22}) offer(tick);
  ask(kFirstClient, context.now + kSenderAhead);
  run_for(150 * kMillisecond, [] {});
  ask(kFirstClient, context.now + kSenderAhead - 140 * kMillisecond);
  ask(kFirstClient, context.now + kSenderAhead);
  const Nanos time = context.now;
  run_for(100 * kMillisecond, [] {});  // only on this member's clock
  ask(kFirstClient, time + kSenderAhead);
  context.clock.observe({1, time}, context.now, context.now);
  log.reign = 2;
  wait(300);
  commit();
  EXPECT_THAT(answers(), ElementsAre("2 late", "22 accepted"));
}

TEST_F(SampleSealerTest, AfterAnOutageTheLeaderHearsBothMembersBeforeItClosesATick) {
  log.reign = 0;
  wait(1000);
  for (const Tick tick : {10, 11}) offer(tick);
  const Nanos hearing = lead_after_outage();
  testify(1, hearing, {});
  testify(2, hearing - 1, {});
  for (const Tick tick : {9, 10}) {
    wait(200);
    testify(2, hearing, {{{tick, {1, 2}}}});
  }
  EXPECT_THAT(log.proposals, IsEmpty());
  testify(2, hearing, {});
  commit();
  EXPECT_THAT(answers(), ElementsAre("10 accepted", "11 late"));
}

TEST_F(SampleSealerTest, ASilentMemberIsNotWaitedForLong) {
  log.reign = 0;
  wait(1000);
  testify(1, lead_after_outage(), {});
  wait(251);
  commit();
  EXPECT_GT(sealed(), 1200);
}

TEST_F(SampleSealerTest, ASilentMemberIsAwaitedLongerForASampleThatItMayHaveHadInTime) {
  log.reign = 0;
  wait(1000);
  offer(100);
  const Nanos hearing = lead_after_outage();
  testify(1, hearing, {});
  wait(600);
  testify(2, hearing, {{{100, {1, 2}}}});
  testify(2, hearing, {});
  commit();
  EXPECT_THAT(answers(), ElementsAre("100 accepted"));
}

TEST_F(SampleSealerTest, ASampleInDoubtHoldsTheSealUpForTwoSecondsAtMost) {
  log.reign = 0;
  wait(9000);
  offer(100);
  testify(1, lead_after_outage(), {});
  wait(2001);
  commit();
  EXPECT_THAT(answers(), ElementsAre("100 late"));
}

// Member 2 has sat a hearing out. The leader has not sealed since, and is still seconds behind.
class AbsentMemberTest : public SampleSealerTest {
 protected:
  AbsentMemberTest() {
    log.reign = 0;
    wait(9000);
    offer(8900);
    testify(1, lead_after_outage(), {});
    run_for(2001 * kTickLength, [&] { sealer.poll(false); });
  }
  // Returns the number of the hearing that follows. Member 1 has nothing to tell.
  Nanos stall(Tick ticks) {
    sent.clear();
    run_for(ticks * kTickLength, [] {});
    wait(1);
    const Nanos hearing = std::get<msg::Offers>(sent.at(0).second).asked;
    testify(1, hearing, {});
    return hearing;
  }
  bool seals_within(Tick ticks) {
    const Tick before = sealer.proposed();
    wait(ticks);
    return sealer.proposed() > before;
  }
};

TEST_F(AbsentMemberTest, AShortStallCostsOnlyAShortWait) {
  stall(30);
  EXPECT_TRUE(seals_within(20));
}

TEST_F(AbsentMemberTest, ItIsAwaitedAsLongAsANewOutageLasted) {
  stall(1000);
  EXPECT_FALSE(seals_within(990));
  EXPECT_TRUE(seals_within(20));
}

TEST_F(AbsentMemberTest, ItIsAwaitedInFullOnceItHasBeenHeard) {
  msg::Offers word{.clock = 1, .witnessed = true};
  sealer.receive(2, word);
  stall(30);
  EXPECT_FALSE(seals_within(1990));
}

TEST_F(AbsentMemberTest, ItIsAwaitedInFullOnceItBeginsToTestify) {
  testify(2, stall(30), {{{10'990, {1, 2}}}});
  EXPECT_FALSE(seals_within(1990));
}

TEST_F(SampleSealerTest, ASampleThatWasLateByAnEarlierClockGetsItsMarker) {
  offer(10, {1, 2}, Kind::kLate);
  wait(30);
  commit();
  EXPECT_THAT(answers(), ElementsAre("10 late"));
}

TEST_F(SampleSealerTest, ASummonedMemberTellsOnceOfAllThatItHadInTime) {
  log.reign = 0;
  offer(10);
  wait(1000);
  offer(11);
  sent.clear();
  for (int call = 0; call < 2; ++call) {
    ask(1, 5);
    wait(5);
  }
  ASSERT_EQ(sent.size(), 2);
  EXPECT_THAT(std::get<msg::Offers>(sent[1].second).offers, IsEmpty());
  const std::vector<msg::Offer> offers = witnessed();
  ASSERT_EQ(offers.size(), 1);
  EXPECT_EQ(offers[0].sample.tick, 10);
}

TEST_F(SampleSealerTest, AnyOldTickGetsItsMarkerAndNoAcceptedSampleIsCalledRefused) {
  ledger.apply(entry::Seal{0, 0, 1000, {{6, {1, 2}}}});
  skip_to(200'000);
  offer(5);
  offer(6);
  commit();
  EXPECT_THAT(answers(), ElementsAre("6 unknown", "5 late"));
  offer(5);
  EXPECT_THAT(answers(), ElementsAre("5 late"));
  EXPECT_EQ(ledger.progress().totals.stragglers, 1);
}

TEST_F(SampleSealerTest, LogsNothingOnceTheRunIsOver) {
  wait(20);
  log.proposals.emplace_back(entry::Stop{});
  log.proposals.insert(log.proposals.begin(), entry::Save{.from = 0, .to = 8, .digests = {1, 2}});
  commit();
  offer(3);
  offer(9);
  EXPECT_THAT(log.proposals, IsEmpty());
  EXPECT_THAT(answers(), ElementsAre("9 the run ends before tick 9"));
}

TEST_F(SampleSealerTest, ARefusalPastTheEndHoldsOnceTheLastSealHasPassedIt) {
  log.proposals = {entry::Prepare{1, 33}, entry::Start{}};
  commit();
  offer(34);
  wait(100);
  commit();
  ASSERT_GT(sealed(), 34);
  offer(34);
  commit();
  EXPECT_THAT(answers(), ElementsAre(HasSubstr("the run ends before"), HasSubstr("the run ends before")));
}

struct WideSealerTest : SampleSealerTest {
  static constexpr std::size_t kChannels = 1 << 15;
  static myelin::Setup widened() {
    myelin::Setup setup = with_mode(SensorMode::kLive);
    setup.model.sensors[0].channels = kChannels;
    return setup;
  }
  WideSealerTest() : SampleSealerTest(widened()) {}
};

TEST_F(WideSealerTest, AFollowerBearsWitnessToAllOfAStrideAsItsLinkTakesIt) {
  log.reign = 0;
  for (const Tick tick : {0, 1, 2, 3}) offer(tick, std::vector<float>(kChannels));
  backlogs[1] = std::size_t{8} << 20;
  wait(10);
  EXPECT_THAT(witnessed(), IsEmpty());
  backlogs[1] = 0;
  wait(10);
  EXPECT_EQ(witnessed().size(), 4);
}

struct CameraSealerTest : SampleSealerTest {
  static constexpr std::size_t kPixels = 1 << 20;
  static constexpr Tick kDeadline = 100;
  static constexpr Tick kFramesOfRoom = 32;
  static myelin::Setup with_camera() {
    myelin::Setup setup = with_mode(SensorMode::kLive);
    Sensor& camera = setup.model.sensors[0];
    camera.channels = kPixels;
    camera.deadline = kDeadline;
    camera.delay = kDeadline + 50;
    return setup;
  }
  CameraSealerTest() : SampleSealerTest(with_camera()) { log.reign = 0; }

  bool holds_frame(Tick tick) {
    sent.clear();
    msg::Offers offers{.offers = {{{tick, std::vector<float>(kPixels)}}}, .clock = 1, .asked = 1};
    sealer.receive(kFirstClient, offers);
    sealer.poll(true);
    return !std::get<msg::Answers>(sent.at(0).second).held.empty();
  }
};

TEST_F(CameraSealerTest, ASealThatTrailsByTheDeadlineCostsNoFrame) {
  wait(kDeadline + 10);
  for (Tick frame = 0; frame < kFramesOfRoom + 2; ++frame) EXPECT_TRUE(holds_frame(200 + 33 * frame));
}

TEST_F(CameraSealerTest, AStalledLogKeepsTheEarliestFramesThatFit) {
  wait(2000);
  for (Tick frame = 0; frame < kFramesOfRoom; ++frame) EXPECT_TRUE(holds_frame(2000 + 33 * frame));
  EXPECT_FALSE(holds_frame(5000));
  EXPECT_TRUE(holds_frame(1990));
  EXPECT_TRUE(holds_frame(1));
}

struct LockstepSealerTest : SampleSealerTest {
  LockstepSealerTest() : SampleSealerTest(with_mode(SensorMode::kLockstep)) {}

  void repeat(Tick tick, const std::vector<float>& values) {
    msg::Offers offers{0, {step_repeat(tick, fingerprint(values))}, false, senders_clock};
    sealer.receive(kFirstClient, offers);
    sealer.poll(true);
  }
};

TEST_F(LockstepSealerTest, ASampleTakesAnOpenTickFromTheWordThatItHasNoneAndIsLateForAClosedOne) {
  offer(1, {}, Kind::kNothing);
  offer(1);
  offer(0, {}, Kind::kNothing);
  offer(0);
  commit();
  EXPECT_THAT(answers(), ElementsAre("0 accepted", "0 late", "1 accepted", "1 accepted"));
  EXPECT_EQ(ledger.outcome(0, 0), kLateSample);
  EXPECT_THAT(ledger.samples(0).since(0).floats_at(1), ElementsAre(1, 2));
}

TEST_F(LockstepSealerTest, ARepeatedTickTakesTheValuesThatItStandsForAgain) {
  offer(0);
  for (const Tick tick : {1, 2, 3}) offer(tick, {}, Kind::kRepeat);
  offer(4, {3, 4});
  offer(5, {}, Kind::kRepeat);
  commit();
  answers();
  for (const Tick tick : {2, 3, 5, 1}) offer(tick);
  offer(5, {3, 4});
  EXPECT_THAT(answers(), ElementsAre("2 accepted", "3 accepted", HasSubstr("another sample"), "1 accepted",
                                     "5 accepted"));
}

TEST_F(LockstepSealerTest, AStepRepeatsOnlyItsOwnSampleAlsoUnderTheNextLeader) {
  offer(0);
  repeat(1, {1, 2});
  repeat(2, {3, 4});
  commit();
  ++log.reign;
  repeat(3, {3, 4});
  repeat(4, {1, 2});
  commit();
  repeat(1, {3, 4});
  repeat(2, {1, 2});
  commit();
  EXPECT_THAT(answers(), ElementsAre("0 accepted", "1 accepted", "2 ", "3 ", "4 accepted",
                                     HasSubstr("another sample"), "2 "));
  for (const Tick tick : {2, 3}) EXPECT_EQ(ledger.outcome(0, tick), kNoSample);
}

TEST_F(LockstepSealerTest, ASampleThatCameAfterARefusedRepeatGetsItsMarker) {
  repeat(1, {3, 4});
  offer(1);
  offer(0);
  commit();
  offer(1);
  commit();
  EXPECT_THAT(answers(), ElementsAre("0 accepted", "1 ", "1 late"));
}

TEST_F(LockstepSealerTest, ANewLeaderGivesTheReceiptsOfUnsavedTicksThatItAppliedWithoutTheLead) {
  for (const Tick tick : {0, 1, 2}) offer(tick);
  log.reign = 0;
  commit();
  offer(2, {3, 4});
  ledger.apply(entry::Save{.from = 0, .to = 1, .digests = {1, 2}});
  commit();
  EXPECT_THAT(answers(), IsEmpty());
  log.reign = 2;
  commit();
  EXPECT_THAT(answers(), ElementsAre("1 accepted", "2 accepted"));
  commit();
  EXPECT_THAT(answers(), IsEmpty());
}

struct ReplaySealerTest : SampleSealerTest {
  ReplaySealerTest() : SampleSealerTest(with_mode(SensorMode::kReplay)) {}
};

TEST_F(ReplaySealerTest, WaitsForEveryTickAndKeepsEachOutcome) {
  offer(0);
  EXPECT_THAT(answers(), ElementsAre(HasSubstr("from the input log only")));
  replayed = true;
  offer(0);
  offer(2, {1, 2}, Kind::kLate);
  wait(100);
  commit();
  EXPECT_EQ(sealed(), 1);
  offer(1, {}, Kind::kNothing);
  commit();
  EXPECT_THAT(answers(), ElementsAre("0 accepted", "1 accepted", "2 late"));
  EXPECT_EQ(ledger.outcome(0, 1), kNoSample);
}

}  // namespace
}  // namespace myelin
