#include <ctime>

#include "client/steps/steps.h"
#include "harness.h"
#include "protocol/start_notice.h"

namespace myelin::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;
using Outcome = msg::Answer::Outcome;

class Sending : public ClientTest {
 protected:
  Sending() { announce(0); }

  void offer(Tick tick, float value) {
    client.sensor(0).offer({{tick, {value}}}, [this, value](const std::optional<msg::Answer>& answer) {
      told.emplace_back(value, answer ? std::optional(answer->outcome) : std::nullopt);
    });
  }
  void answer(NodeId node, Tick tick, float value, Outcome outcome) {
    from(node, msg::Answers{0, {{tick, outcome, fingerprint(std::vector<float>{value})}}});
  }

  // By member.
  std::map<NodeId, std::vector<Tick>> ticks_sent() {
    std::map<NodeId, std::vector<Tick>> ticks;
    for (const auto& [node, offers] : take_sent<msg::Offers>()) {
      for (const msg::Offer& offer : offers.offers) ticks[node].push_back(offer.sample.tick);
    }
    return ticks;
  }
  void holds(NodeId node, const std::vector<Tick>& ticks) {
    msg::Answers answers{.clock = progress.clock, .asked = host.time};
    for (const Tick tick : ticks) answers.held.emplace_back(tick, fingerprint(std::vector<float>{1}));
    from(node, answers);
  }

  // Each member that was asked says that it has read all so far, or just that one. Returns who was asked.
  std::vector<NodeId> confirm(NodeId only = kNoNode) {
    pass(kMillisecond);
    std::vector<NodeId> asked;
    for (const auto& [node, offers] : take_sent<msg::Offers>()) {
      EXPECT_THAT(offers.offers, IsEmpty());
      asked.push_back(node);
      if (only == kNoNode || node == only)
        from(node, msg::Answers{.clock = progress.clock, .asked = offers.asked});
    }
    return asked;
  }

  using Told = std::pair<float, std::optional<Outcome>>;
  std::vector<Told> told;
};

TEST_F(Sending, SamplesShareAMessageToEachMemberAndAreResentUntilAnswered) {
  offer(1, 1);
  offer(2, 2);
  poll();
  const auto first = take_sent<msg::Offers>();
  ASSERT_EQ(first.size(), 3);
  EXPECT_EQ(first[2].second.offers.size(), 2);

  answer(0, 1, 1, Outcome::kAccepted);
  answer(1, 1, 1, Outcome::kAccepted);
  pass(30 * kMillisecond);
  confirm();
  const auto again = take_sent<msg::Offers>();
  ASSERT_EQ(again.size(), 3);
  EXPECT_EQ(again[0].second.offers.at(0).sample.tick, 2);

  answer(2, 2, 2, Outcome::kLate);
  pass(kSecond);
  EXPECT_THAT(take_sent<msg::Offers>(), IsEmpty());
  EXPECT_THAT(told, ElementsAre(Told{1, Outcome::kAccepted}, Told{2, Outcome::kLate}));
}

TEST_F(Sending, ASampleThatLeftPastItsDeadlineIsLateUnderANewClockToo) {
  host.time += 200 * kMillisecond;
  for (const Tick tick : {100, 210}) offer(tick, 1);
  poll();
  host.sent.clear();
  progress.clock = 2;
  announce(0, Phase::kPreparing);
  std::map<Tick, msg::Offer::Kind> kinds;
  for (const auto& [node, offers] : take_sent<msg::Offers>()) {
    for (const msg::Offer& offer : offers.offers) kinds[offer.sample.tick] = offer.kind;
  }
  EXPECT_THAT(kinds, ElementsAre(Pair(100, msg::Offer::Kind::kLate), Pair(210, msg::Offer::Kind::kSample)));
}

TEST_F(Sending, AClockThatWasAlreadyReplacedMakesNoSampleLate) {
  host.time += 8 * kSecond;
  offer(100, 1);
  poll();
  host.time += kSecond;
  progress.clock = 2;
  progress.origin = host.time + kRunClockAhead + time_before_hold(setup->options);
  host.time += kMillisecond;
  offer(3000, 1);
  poll();
  host.time += 500 * kMillisecond;
  host.sent.clear();

  ++progress.entries;
  msg::Status without_time = status(msg::Status::Role::kWorker);
  without_time.reading = {};
  from(1, without_time);
  announce(0);
  std::set<std::pair<Tick, msg::Offer::Kind>> kinds;
  for (const auto& [node, offers] : take_sent<msg::Offers>()) {
    for (const msg::Offer& offer : offers.offers) kinds.emplace(offer.sample.tick, offer.kind);
  }
  EXPECT_THAT(kinds, ElementsAre(Pair(100, msg::Offer::Kind::kLate), Pair(3000, msg::Offer::Kind::kSample)));
}

TEST_F(Sending, NoCopyQueuesUpBehindOneThatItsMemberHasNotRead) {
  offer(1, 1);
  poll();
  host.sent.clear();
  pass(kSecond);
  const auto questions = take_sent<msg::Offers>();
  ASSERT_GT(questions.size(), 30);
  for (const auto& [node, question] : questions) {
    EXPECT_THAT(question.offers, IsEmpty());
    if (node == 1) from(node, msg::Answers{.clock = progress.clock, .asked = question.asked});
    pass(5 * kMillisecond);
  }
  EXPECT_THAT(ticks_sent(), ElementsAre(Pair(1, ElementsAre(1))));
}

TEST_F(Sending, AMemberThatHoldsASampleGetsItAgainOnlyOnceItsTickIsSealed) {
  offer(1, 1);
  poll();
  pass(kMillisecond);
  for (const NodeId node : {0, 1}) holds(node, {1});
  host.sent.clear();
  pass(30 * kMillisecond);
  confirm();
  EXPECT_THAT(ticks_sent(), ElementsAre(Pair(2, ElementsAre(1))));

  progress.sealed[0] = 4;
  ++progress.entries;
  from(kLeader, status(msg::Status::Role::kLeader));
  pass(30 * kMillisecond);
  confirm();
  EXPECT_EQ(ticks_sent().size(), 3);
}

TEST_F(Sending, AnInterventionThatIsDueDoesNotQueueBehindThoseForFarTicks) {
  SensorSender sender(client.cluster(), 0, true, true);
  host.unsent_bytes = std::size_t{2} << 20;
  for (const Tick tick : {7000, 1}) sender.offer({{tick, {1}}}, [](const std::optional<msg::Answer>&) {});
  Outbox out{host, setup->id, host.time};
  sender.poll(out);
  EXPECT_THAT(ticks_sent()[0], ElementsAre(1));
}

TEST_F(Sending, OneThatKeepsToOneClockOffersNothingUnderTheNext) {
  client.sensor(0).keep_to_one_clock();
  offer(1, 1);
  poll();
  EXPECT_EQ(ticks_sent().size(), 3);
  ++progress.clock;
  ++progress.entries;
  announce(0);
  offer(2, 2);
  pass(kSecond);
  EXPECT_THAT(ticks_sent(), IsEmpty());
  EXPECT_THAT(told, ElementsAre(Told{1, std::nullopt}, Told{2, std::nullopt}));
}

TEST_F(Sending, TwoSamplesForOneTickGetTheirOwnAnswers) {
  offer(5, 1);
  offer(5, 2);
  poll();
  answer(0, 5, 2, Outcome::kError);
  answer(0, 5, 1, Outcome::kAccepted);
  EXPECT_THAT(told, ElementsAre(Told{2, Outcome::kError}, Told{1, Outcome::kAccepted}));
}

TEST_F(Sending, ASecondSampleForATickWaitsForTheAnswerToTheFirst) {
  offer(5, 1);
  offer(5, 2);
  poll();
  EXPECT_THAT(ticks_sent()[0], ElementsAre(5));
  answer(0, 5, 1, Outcome::kAccepted);
  EXPECT_THAT(take_sent<msg::Offers>().at(0).second.offers.at(0).sample.values.unpacked(), ElementsAre(2));
}

TEST_F(Sending, OnceATickHasItsSampleAllOthersForItGoTogether) {
  for (const float value : {1.F, 2.F, 3.F, 4.F}) offer(5, value);
  poll();
  EXPECT_THAT(ticks_sent()[0], ElementsAre(5));
  answer(0, 5, 1, Outcome::kError);
  EXPECT_THAT(ticks_sent()[0], ElementsAre(5));
  answer(0, 5, 2, Outcome::kAccepted);
  EXPECT_THAT(ticks_sent()[0], ElementsAre(5, 5));
}

TEST_F(Sending, EarlySamplesGoAgainOnlyToAMemberThatLacksThem) {
  for (const Tick tick : {7000, 7001}) offer(tick, 1);
  poll();
  pass(kMillisecond);
  holds(0, {7000, 7001});
  holds(1, {7000, 7001});
  holds(2, {7000});
  host.sent.clear();
  pass(30 * kMillisecond);
  EXPECT_THAT(ticks_sent(), ElementsAre(Pair(2, ElementsAre(7001))));
  holds(2, {7001});

  client.cluster().disconnected(1);
  pass(30 * kMillisecond);
  EXPECT_THAT(receivers<msg::Offers>(), ElementsAre(1));
  holds(1, {});
  pass(30 * kMillisecond);
  EXPECT_THAT(ticks_sent(), ElementsAre(Pair(1, ElementsAre(7000, 7001))));
}

TEST_F(Sending, AMemberWithoutRoomGetsOnlyTheFirstEarlyFramesAgain) {
  const PackedFloats frame = std::vector(1 << 18, 0.5F);
  for (Tick tick = 7000; tick < 7010; ++tick) client.sensor(0).offer({{tick, frame}}, [](const auto&) {});
  poll();
  pass(20 * kMillisecond);
  holds(2, {});
  host.sent.clear();
  pass(30 * kMillisecond);
  EXPECT_THAT(ticks_sent(), ElementsAre(Pair(2, ElementsAre(7000, 7001))));
}

// To begin anew means to go through all unanswered samples, under the lock that `send` needs. It shows in
// that the member's queue is dropped.
TEST_F(Sending, BeginsAnewWithALostMemberOnceAndNotAtEachRefusedCall) {
  host.unsent_bytes = std::size_t{1} << 30;
  const auto is_kept_over_a_disconnection = [&](Tick tick) {
    offer(tick, 1);
    poll();
    client.cluster().disconnected(1);
    poll();
    const std::size_t full = std::exchange(host.unsent_bytes, 0);
    poll();
    host.unsent_bytes = full;
    return ticks_sent()[1] == std::vector{tick};
  };
  EXPECT_TRUE(is_kept_over_a_disconnection(1));
  holds(1, {});
  EXPECT_FALSE(is_kept_over_a_disconnection(2));
  for (const Tick tick : {3, 4, 5}) EXPECT_TRUE(is_kept_over_a_disconnection(tick)) << tick;
}

TEST_F(Sending, AnEarlySampleThatGoesBeforeAHeldPlanIsMissedToo) {
  for (const Tick tick : {7000, 7001}) offer(tick, 1);
  poll();
  pass(kMillisecond);
  for (const NodeId node : {0, 1, 2}) holds(node, {7000, 7001});
  pass(30 * kMillisecond);
  offer(6000, 1);
  poll();
  pass(kMillisecond);
  for (const NodeId node : {0, 1}) holds(node, {6000});
  holds(2, {});
  host.sent.clear();
  pass(25 * kMillisecond);
  EXPECT_THAT(ticks_sent(), ElementsAre(Pair(2, ElementsAre(6000))));
}

TEST_F(Sending, EarlySamplesGoAgainUnderANewClockWhileAnotherIsOverdue) {
  for (const Tick tick : {1, 7000}) offer(tick, 1);
  poll();
  pass(kMillisecond);
  for (const NodeId node : {0, 1, 2}) holds(node, {7000});
  ++progress.clock;
  announce(0);
  host.sent.clear();
  pass(30 * kMillisecond);
  for (const auto& [node, offers] : take_sent<msg::Offers>()) {
    if (offers.asked != 0) from(node, msg::Answers{.clock = progress.clock, .asked = offers.asked});
  }
  pass(25 * kMillisecond);
  EXPECT_THAT(ticks_sent()[0], ::testing::Contains(7000));
}

TEST_F(Sending, AllOpenSamplesGoAgainAtOnceUnderANewClock) {
  for (const Tick tick : {1, 10, 11, 12, 7000}) offer(tick, 1);
  poll();
  host.sent.clear();
  ++progress.clock;
  progress.hold = progress.sealed[0] = 10;
  announce(0);
  const auto sent = ticks_sent();
  for (const NodeId node : {0, 1, 2})
    EXPECT_THAT(sent, ::testing::Contains(Pair(node, ElementsAre(10, 11, 12, 7000))));
}

TEST_F(Sending, AStepNeedsTheWordOfTheLeaderAndOfOneFollowerOnly) {
  const auto speaks = [&](NodeId node) {
    msg::Status word = status(node == kLeader ? msg::Status::Role::kLeader : msg::Status::Role::kWorker);
    word.leader = kLeader;
    from(node, word);
  };
  Steps steps(*setup, client);
  const auto offered = [&] {
    steps.advance(host.time);
    poll();
    return ticks_sent()[kLeader];
  };
  for (const NodeId node : {0, 1, 2}) speaks(node);
  pass(kMillisecond);
  steps.begin(1, {{.same = {{1}}}}, true, std::nullopt);
  EXPECT_THAT(offered(), IsEmpty());
  speaks(kLeader);
  EXPECT_THAT(offered(), IsEmpty());
  speaks(1);
  EXPECT_THAT(offered(), ElementsAre(0));
}

TEST_F(Sending, TheOtherMembersHearOfOneThatDoesNotConfirmEarlySamples) {
  offer(7000, 1);
  poll();
  for (const NodeId node : {0, 1}) holds(node, {7000});
  pass(200 * kMillisecond);
  const auto sent = take_sent<msg::Offers>();
  EXPECT_TRUE(
      std::ranges::any_of(sent, [](const auto& to) { return to.first == 0 && to.second.unreached == 2; }));
}

TEST_F(Sending, TheOtherMembersHearOfOneThatIsSilentAboutASampleThatIsDue) {
  offer(1, 1);
  std::set<NodeId> unreached;
  for (int period = 0; period < 8; ++period) {
    pass(25 * kMillisecond);
    for (const auto& [node, offers] : take_sent<msg::Offers>()) unreached.insert(offers.unreached);
    for (const NodeId node : {0, 1}) holds(node, {1});
  }
  EXPECT_THAT(unreached, ElementsAre(2, kNoNode));
}

TEST_F(Sending, SamplesWaitForRoomOnTheConnectionAndThoseThatAreDueGoFirst) {
  host.unsent_bytes = std::size_t{2} << 20;
  for (const Tick tick : {7000, 1}) offer(tick, 1);
  poll();
  EXPECT_THAT(ticks_sent()[0], ElementsAre(1));
  host.unsent_bytes = 0;
  pass(2 * kMillisecond);
  EXPECT_THAT(ticks_sent()[0], ElementsAre(7000));
}

TEST_F(Sending, ASampleThatIsTooFarAheadIsRefusedWithoutACopyGoingOut) {
  pass(kMillisecond);
  offer(msg::kMaxTicksAhead + 2, 1);
  offer(INT64_MAX, 2);
  poll();
  EXPECT_THAT(told, IsEmpty());
  from(1, status(msg::Status::Role::kWorker));
  announce(0);
  EXPECT_THAT(told, ElementsAre(Told{1, Outcome::kError}, Told{2, Outcome::kError}));
  EXPECT_THAT(ticks_sent(), IsEmpty());
}

TEST_F(Sending, ARefusalFromBeforeAResumeIsVoid) {
  progress.clock = 2;
  announce(0);
  offer(5, 1);
  poll();
  EXPECT_EQ(take_sent<msg::Offers>().at(0).second.clock, 2);
  from(0, msg::Answers{0, {{5, Outcome::kError, fingerprint(std::vector<float>{1})}}, 1});
  answer(1, 5, 1, Outcome::kAccepted);
  EXPECT_THAT(told, ElementsAre(Told{1, Outcome::kAccepted}));
}

TEST_F(Sending, ResendsGoToTheCurrentMembers) {
  offer(5, 1);
  poll();
  host.sent.clear();
  msg::Status changed = status(msg::Status::Role::kLeader);
  changed.members = {1, 2, 3};
  from(kLeader, changed);
  pass(30 * kMillisecond);
  EXPECT_THAT(confirm(), ElementsAre(1, 2, 3));
  EXPECT_THAT(ticks_sent(),
              ElementsAre(Pair(1, ElementsAre(5)), Pair(2, ElementsAre(5)), Pair(3, ElementsAre(5))));
}

TEST_F(Sending, ANewLeaderIsAskedAtOnceForWhatTheLastDidNotAnswer) {
  announce(0);
  offer(5, 1);
  poll();
  host.sent.clear();
  pass(kMillisecond);
  EXPECT_THAT(take_sent<msg::Offers>(), IsEmpty());
  from((kLeader + 1) % 3, status(msg::Status::Role::kLeader));
  EXPECT_THAT(confirm(), ElementsAre(0, 1, 2));
  EXPECT_THAT(ticks_sent(),
              ElementsAre(Pair(0, ElementsAre(5)), Pair(1, ElementsAre(5)), Pair(2, ElementsAre(5))));
}

// As in lock-step.
TEST_F(Sending, ANewLeaderGetsItsCopyAtOnceThoughNoFollowerAnswers) {
  constexpr NodeId kNext = (kLeader + 1) % 3;
  offer(5, 1);
  poll();
  host.sent.clear();
  pass(kMillisecond);
  from(kNext, status(msg::Status::Role::kLeader));
  confirm(kNext);
  EXPECT_THAT(ticks_sent(), ElementsAre(Pair(kNext, ElementsAre(5))));
}

TEST_F(Sending, AnAnswerMayFollowTheEndButNoSampleWaitsForEver) {
  offer(5, 1);
  offer(6, 2);
  announce(32, Phase::kFinished);
  answer(0, 5, 1, Outcome::kAccepted);
  pass(kSecond);
  EXPECT_THAT(told, ElementsAre(Told{1, Outcome::kAccepted}, Told{2, std::nullopt}));
}

TEST_F(Sending, NoMessageClosesATickWithoutItsUnansweredInterventions) {
  using Kind = msg::Offer::Kind;
  SensorSender sender(client.cluster(), 0, true, false);
  const auto ignore = [](const std::optional<msg::Answer>&) {};
  const auto ticks_of_samples_sent = [&] {
    Outbox out{host, setup->id, host.time};
    sender.poll(out, sender.earliest_unanswered(true));
    std::vector<Tick> ticks;
    for (const auto sent = take_sent<msg::Offers>(); const msg::Offer& offer : sent.at(0).second.offers) {
      if (offer.kind == Kind::kSample) ticks.push_back(offer.sample.tick);
    }
    return ticks;
  };
  sender.offer({{1, {1}}}, ignore);
  sender.offer({{3, {1}}}, ignore);
  EXPECT_THAT(ticks_of_samples_sent(), ElementsAre(1, 3));
  for (const Tick tick : {0, 1, 2}) sender.offer({{tick}, Kind::kNothing}, ignore);
  EXPECT_THAT(ticks_of_samples_sent(), ElementsAre(1));
  sender.receive(0, {0, {{1, Outcome::kAccepted, fingerprint(std::vector<float>{1})}}});
  sender.offer({{3}, Kind::kNothing}, ignore);
  EXPECT_THAT(ticks_of_samples_sent(), ElementsAre(3));

  // A large one is waited for instead.
  sender.offer({{4, std::vector<float>(10'000, 0.5F)}}, ignore);
  EXPECT_EQ(sender.earliest_unanswered(true), 4);
  EXPECT_EQ(sender.earliest_unanswered(false), 3);
}

TEST_F(Sending, AnAnswerIsNotTakenForAnotherInterventionWhoseHashHasTheSameLowerHalf) {
  SensorSender sender(client.cluster(), 0, true, false);
  const std::vector<float> first{85'436, 0};
  const std::vector<float> second{64'669, 0};
  ASSERT_EQ(fingerprint(first) & UINT32_MAX, fingerprint(second) & UINT32_MAX);
  for (const auto& values : {first, second}) sender.offer({{1, values}}, [](const auto&) {});
  sender.receive(0, {0, {{1, Outcome::kAccepted, fingerprint(first)}}});
  EXPECT_EQ(sender.unanswered(), 1);
}

TEST_F(Sending, AnswersCostLittleMoreIfAllInterventionsAreForOneTick) {
  const auto processor_time = [&](Tick apart) {
    SensorSender sender(client.cluster(), 0, true, true);
    msg::Answers answers;
    const std::clock_t began = std::clock();
    for (int call = 0; call < 100'000; ++call) {
      const std::vector values{static_cast<float>(call)};
      sender.offer({{call * apart, values}}, [](const auto&) {});
      answers.answers.push_back({call * apart, Outcome::kAccepted, fingerprint(values)});
    }
    sender.receive(0, answers);
    EXPECT_EQ(sender.unanswered(), 0);
    return std::clock() - began;
  };
  // A search of the tick for each answer makes it many hundreds of times as much.
  EXPECT_LT(processor_time(0), 100 * processor_time(1));
}

TEST_F(Sending, TheNextStepOfAStoppedRunBeginsAfterItsSealedTicks) {
  progress.sealed = {60};
  announce(40, Phase::kFinished);
  ASSERT_TRUE(client.cluster().ended());
  EXPECT_EQ(Steps(*setup, client).next(), 60);
}

TEST_F(Sending, ManySmallSamplesGoInMessagesThatANodeTakes) {
  constexpr Tick kTicks = 30'000;
  progress.sealed[0] = kTicks;
  announce(0);
  for (Tick tick = 0; tick < kTicks; ++tick) client.sensor(0).offer({{tick, {}}}, [](const auto&) {});
  poll();
  std::size_t sent = 0;
  for (const auto& [node, offers] : take_sent<msg::Offers>()) {
    EXPECT_NO_THROW(decode_envelope(encode_envelope({setup->id, offers}), kMaxClientValues));
    sent += offers.offers.size();
  }
  EXPECT_EQ(sent, 3 * kTicks);
}

TEST_F(Sending, OffersNameALeaderThatHasFallenSilent) {
  announce(0);
  const auto named_with_next = [&] {
    host.sent.clear();
    client.sensor(0).offer({{client.cluster().tick(host.time), {1}}}, [](const auto&) {});
    poll();
    return take_sent<msg::Offers>().back().second.unreached;
  };
  EXPECT_EQ(named_with_next(), kNoNode);
  pass(150 * kMillisecond);
  EXPECT_EQ(named_with_next(), kNoNode);
  from(0, status(msg::Status::Role::kWorker));
  EXPECT_EQ(named_with_next(), kLeader);
  announce(0);
  EXPECT_EQ(named_with_next(), kNoNode);
}

}  // namespace
}  // namespace myelin::testing
