#include "control/sample_sealer.h"

#include <cmath>

#include "unit/control/held_log.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using Kind = msg::Offer::Kind;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr Tick kGrace = 3;

// Tick k begins at k ms, and its sample is due 5 ms later.
class SampleSealerTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  explicit SampleSealerTest(SensorMode mode = SensorMode::kLive) : LoneNode(with_mode(mode)) {
    context.clock.observe({1, 0}, 0, 0);
    log.proposals = {entry::Prepare{1, 50'000}, entry::Start{}};
    commit();
  }
  static myelin::Setup with_mode(SensorMode mode) {
    myelin::Setup setup = testing::example_setup();
    setup.options.paced = mode == SensorMode::kLive;
    setup.options.sensor_modes = {mode};
    return setup;
  }

  void offer(Tick tick, std::vector<float> values = {1, 2}, Kind kind = Kind::kSample) {
    msg::Offers offers{0, {{{tick, std::move(values)}, kind}}, replayed, senders_clock};
    sealer.receive(kFirstClient, offers);
    sealer.poll(true);
  }
  void wait(Tick ticks) {
    run_for(ticks * kTickLength, [&] { sealer.poll(true); });
  }
  void hear_witness(Peer from, Tick tick) {
    msg::Offers offers{.offers = {{{tick, {1, 2}}}}, .clock = 1, .witnessed = true};
    sealer.receive(from, offers);
    sealer.poll(true);
  }
  void commit() {
    for (const Entry& entry : std::exchange(log.proposals, {})) ledger.apply(entry);
    context.adopt(ledger.progress(), nullptr);
    sealer.poll(true);
  }
  Tick sealed() const { return ledger.progress().sealed[0]; }
  // What the client was told since the last call.
  std::vector<std::string> answers() {
    std::vector<std::string> told;
    for (const auto& [peer, message] : std::exchange(sent, {})) {
      if (!is_client(peer)) continue;
      for (const msg::Answer& answer : std::get<msg::Answers>(message).answers) {
        const std::array<std::string, 3> words{"accepted", "late", answer.error};
        told.push_back(std::to_string(answer.tick) + " " +
                       words.at(static_cast<std::size_t>(answer.outcome)));
      }
    }
    return told;
  }

  HeldLog log;
  Ledger ledger{*context.run};
  SampleSealer sealer{context, ledger, log, 0};
  bool replayed = false;
  std::uint64_t senders_clock = 1;
};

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
  offer(10'001);
  offer(INT64_MAX);
  EXPECT_THAT(answers(), ElementsAre(HasSubstr("has 2 channels, not 1"), HasSubstr("not finite"),
                                     HasSubstr("not a sample"), HasSubstr("before the run"),
                                     HasSubstr("10 s ahead"), HasSubstr("10 s ahead")));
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
  wait(20);
  commit();
  EXPECT_THAT(answers(), ElementsAre("4 accepted", "5 late", "6 late"));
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

TEST_F(SampleSealerTest, AMemberThatHearsNoTimekeeperAllowsForDrift) {
  log.reign = 0;
  wait(300);
  offer(296);
  offer(299);
  log.reign = 2;
  wait(20);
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

TEST_F(SampleSealerTest, AFollowerDoesNotKeepWhatTheLeaderMayHaveFoundTooFarAhead) {
  log.reign = 0;
  offer(msg::kMaxTicksAhead);
  log.reign = 2;
  wait(msg::kMaxTicksAhead + 20);
  commit();
  EXPECT_GT(sealed(), msg::kMaxTicksAhead);
  EXPECT_EQ(ledger.progress().totals.inputs_accepted, 0);
}

struct LockstepSealerTest : SampleSealerTest {
  LockstepSealerTest() : SampleSealerTest(SensorMode::kLockstep) {}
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

struct ReplaySealerTest : SampleSealerTest {
  ReplaySealerTest() : SampleSealerTest(SensorMode::kReplay) {}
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
