#include "client/inputs/newest_sample.h"

#include "harness.h"

namespace myelin::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

class Offering : public ClientTest {
 protected:
  Offering() { announce(0); }

  void offer(float value) {
    newest.replace({value}, client, host.time);
    wait(0);
  }
  void wait(Nanos duration) {
    pass(duration);
    newest.poll(client, host.time);
    poll();
  }
  void refuse(Tick tick, float value) {
    from(kLeader,
         msg::Answers{0, {{tick, msg::Answer::Outcome::kLate, fingerprint(std::vector<float>{value})}}});
    wait(0);
  }
  std::map<Tick, float> sent() {
    std::map<Tick, float> samples;
    for (const auto& [node, offers] : take_sent<msg::Offers>()) {
      for (const msg::Offer& each : offers.offers)
        samples[each.sample.tick] = each.sample.values.unpacked()[0];
    }
    return samples;
  }

  NewestSample newest{0, [](const auto&) {}};
};

TEST_F(Offering, EachTicksNewestLeavesAsItEnds) {
  offer(1);
  wait(kTickLength - 1);
  offer(2);
  EXPECT_THAT(sent(), IsEmpty());
  EXPECT_EQ(newest.poll(client, host.time), host.time + 1);
  ++host.time;
  offer(3);
  EXPECT_THAT(sent(), ElementsAre(Pair(0, 2)));
  wait(kTickLength);
  wait(kTickLength);
  EXPECT_THAT(sent(), ElementsAre(Pair(1, 3)));
}

TEST_F(Offering, TheFirstTicksNewestLeavesThoughNoPollHasCome) {
  newest.replace({1}, client, host.time);
  host.time += kTickLength;
  offer(2);
  EXPECT_THAT(sent(), ElementsAre(Pair(0, 1)));
}

TEST_F(Offering, AStallOfTheClientMakesNoneLate) {
  offer(1);
  wait(20 * kTickLength);
  EXPECT_THAT(sent(), ElementsAre(Pair(19, 1)));
}

TEST_F(Offering, ALateOneGoesAgainUnlessANewerHasCome) {
  offer(1);
  wait(kTickLength);
  refuse(0, 1);
  wait(kTickLength);
  offer(2);
  wait(kTickLength);
  refuse(1, 1);
  wait(kTickLength);
  EXPECT_THAT(sent(), ElementsAre(Pair(0, 1), Pair(1, 1), Pair(2, 2)));
}

TEST_F(Offering, OnlyAnAcceptedSampleEndsTheWait) {
  const auto accept = [&](Tick tick, float value) {
    from(kLeader,
         msg::Answers{0, {{tick, msg::Answer::Outcome::kAccepted, fingerprint(std::vector<float>{value})}}});
    return newest.unaccepted_for(host.time);
  };
  EXPECT_EQ(newest.unaccepted_for(host.time), 0);
  for (const float value : {1.0F, 2.0F, 3.0F, 4.0F}) {
    offer(value);
    wait(kTickLength);
  }
  refuse(0, 1);
  EXPECT_EQ(newest.unaccepted_for(host.time), 4 * kTickLength);
  EXPECT_EQ(accept(1, 2), 2 * kTickLength);
  EXPECT_EQ(accept(3, 4), 0);
  EXPECT_EQ(accept(2, 3), 0);
}

TEST_F(Offering, ANewClockGetsOnlyTheNewest) {
  for (const float value : {1.0F, 2.0F}) {
    offer(value);
    wait(5 * kTickLength);
  }
  EXPECT_THAT(sent(), ElementsAre(Pair(4, 1), Pair(9, 2)));
  ++progress.clock;
  progress.origin = host.time + kRunClockAhead;
  announce(0);
  wait(0);
  wait(kTickLength);
  EXPECT_THAT(sent(), ElementsAre(Pair(0, 2)));
}

TEST_F(Offering, ACorrectionOfTheClockGivesNoTickASecondEnd) {
  wait(10 * kTickLength);
  offer(1);
  wait(kTickLength);
  offer(2);
  msg::Status behind = status(msg::Status::Role::kLeader);
  behind.reading.time -= 3 * kTickLength;
  from(kLeader, behind);
  wait(kTickLength);
  EXPECT_EQ(client.cluster().tick(host.time), 11);
  offer(3);
  EXPECT_THAT(sent(), ElementsAre(Pair(10, 1)));
  wait(kTickLength);
  EXPECT_THAT(sent(), ElementsAre(Pair(11, 3)));
}

TEST_F(Offering, ASlowFirstAnswerMovesNoSampleToALaterTick) {
  const auto answer_slowly = [&] {
    msg::Status slow = status(msg::Status::Role::kLeader);
    host.time += 10 * kTickLength;
    from(kLeader, slow);
  };
  const auto ticks_ahead = [&] {
    const Tick tick = client.cluster().tick(host.time);
    offer(1);
    wait(kTickLength);
    return sent().rbegin()->first - tick;
  };
  ++progress.clock;
  ++progress.entries;
  answer_slowly();
  wait(0);
  EXPECT_EQ(ticks_ahead(), 0);
  answer_slowly();
  EXPECT_EQ(ticks_ahead(), 3);  // so the network is that slow
}

}  // namespace
}  // namespace myelin::testing
