#include "harness.h"

namespace myelin::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;

class Steering : public ClientTest {
 protected:
  void frame(NodeId node, Tick first, Tick stop) {
    Raster raster(first);
    for (Tick tick = first; tick < stop; ++tick) {
      raster.add_floats(std::vector{static_cast<float>(tick)});
      raster.close_tick();
    }
    from(node, msg::Frames{{{stream->feed(), first, stop, encode_values(raster)}}});
  }
  // Checks that the ticks come in order with their own values, and returns the one after the last.
  Tick take_all() {
    while (const auto value = stream->take()) {
      EXPECT_EQ(value->tick, taken);
      EXPECT_THAT(value->values, ElementsAre(taken++));
    }
    poll();
    return taken;
  }

  std::shared_ptr<ActuatorStream> stream = client.actuator(1);
  Tick taken = 0;
};

TEST_F(Steering, TakesEachTickFromTheFirstCopy) {
  announce(0);
  EXPECT_THAT(receivers<msg::Subscribe>(), ElementsAre(0, 1));
  frame(0, 0, 2);
  frame(1, 0, 3);
  frame(0, 2, 3);
  frame(0, 3, 4);
  EXPECT_EQ(take_all(), 4);
}

TEST_F(Steering, OnlyAnActuatorsLastStreamCancels) {
  auto other = client.actuator(1);
  announce(0);
  EXPECT_THAT(receivers<msg::Subscribe>(), Contains(0));
  other.reset();
  poll();
  EXPECT_THAT(receivers<msg::Subscribe>(), ElementsAre());
  stream.reset();
  poll();
  EXPECT_THAT(receivers<msg::Subscribe>(), ElementsAre(0, 1));
}

TEST_F(Steering, KeepsFramesThatOvertookAnother) {
  announce(0);
  frame(0, 20, 26);
  frame(0, 12, 20);
  EXPECT_EQ(take_all(), 0);
  frame(0, 0, 12);
  EXPECT_EQ(take_all(), 26);
}

TEST_F(Steering, BeginsAtTheTickOfAskingAndMeasuresLateness) {
  progress.origin -= 100 * kTickLength;
  announce(64);
  pass(3 * kMillisecond);
  frame(0, 90, 102);
  const ActuatorValue value = stream->take().value();
  EXPECT_EQ(value.tick, 100);
  EXPECT_EQ(value.lateness, 2 * kMillisecond);
}

TEST_F(Steering, AsksAgainAfterAGapAndFillsWhatHoldersSkipFromTheRecord) {
  announce(0);
  frame(0, 0, 10);
  host.sent.clear();
  frame(0, 96, 100);
  announce(96);
  pass(50 * kMillisecond);
  EXPECT_EQ(take_all(), 10);
  EXPECT_EQ(take_sent<msg::Subscribe>().at(0).second.wants.at(0).from, 10);
  const auto [node, read] = take_sent<msg::Read>().at(0);
  from(node, blocks(read.from, 96, 96));
  frame(0, 90, 101);
  EXPECT_EQ(take_all(), 101);
}

TEST_F(Steering, FollowsAChangeOfHolders) {
  announce(0);
  host.sent.clear();
  msg::Status moved = status(msg::Status::Role::kLeader);
  moved.placement = Placement{1, {{{1, true}, {3, true}}}};
  from(kLeader, moved);
  EXPECT_THAT(receivers<msg::Subscribe>(), Contains(3));
}

TEST_F(Steering, EndsExactlyWithTheRun) {
  progress.end = 40;
  announce(0);
  frame(0, 0, 64);
  EXPECT_EQ(take_all(), 40);
  EXPECT_FALSE(stream->finished());
  announce(40, Phase::kFinished);
  EXPECT_TRUE(stream->finished());
}

TEST_F(Steering, AStalledReaderCostsBoundedMemoryAndMissesNothing) {
  constexpr Tick kEnd = 96'000;
  announce(0);
  for (Tick tick = 0; tick < kEnd; tick += 1000) frame(0, tick, tick + 1000);
  EXPECT_LT(take_all(), kEnd);
  announce(kEnd, Phase::kFinished);
  while (!stream->finished()) {
    const auto [node, read] = take_sent<msg::Read>().at(0);
    from(node, blocks(read.from, std::min(read.from + kChunkTicks, kEnd), kEnd));
    take_all();
  }
  EXPECT_EQ(taken, kEnd);
}

TEST_F(Steering, AStreamForLaterKeepsThePlaceOfTheOthers) {
  announce(0);
  frame(0, 0, 10);
  host.sent.clear();
  const auto later = client.actuator(1, 60'000);
  pass(100 * kMillisecond);
  const auto sent = take_sent<msg::Subscribe>();
  ASSERT_FALSE(sent.empty());
  for (const auto& [node, subscribe] : sent) EXPECT_EQ(subscribe.wants.at(0).from, 10);
}

}  // namespace
}  // namespace myelin::testing
