#include "realtime/inlets.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

// Node 0 computes the eye, which hears the leg from node 1 by preference, and otherwise from node 2.
class InletsTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  InletsTest() {
    ticks.view = RunView(context, std::make_shared<Placement>(context.placement));
    ticks.view.phase = Phase::kRunning;
    ticks.view.has_clock = true;
    ticks.view.origin = ticks.now = context.now;
    inlets.need_from(0, 0);
    EXPECT_THAT(asked(kMillisecond), ElementsAre(Pair(1, 0)));
  }

  void frame(NodeId from, Tick first, Tick last) {
    ticks.round_trips.heard(from, {}, ticks.now, ticks.figures.stages.round_trip);
    inlets.receive(from, {{{link, first, last, {}}}});
  }
  // Who was asked for the link in that time, and from which tick. The eye waits to compute `waiting`, if
  // given.
  std::vector<std::pair<Peer, Tick>> asked(Nanos time, std::optional<Tick> waiting = std::nullopt) {
    const Nanos since = ticks.now;
    std::vector<std::pair<Peer, Tick>> wants;
    for (const Nanos end = since + time; ticks.now < end;) {
      ticks.now += kMillisecond;
      if (waiting) inlets.starved(link, *waiting, since);
      inlets.poll();
      for (const auto& [node, subscribe] : inlets.take_wants()) {
        for (const msg::Want& want : subscribe.wants) {
          if (want.feed == link) wants.emplace_back(node, want.from);
        }
      }
    }
    return wants;
  }

  const FeedId link = context.run->feeds.into(0).front();
  TickContext ticks{nullptr, 0, context.run};
  Inlets inlets{ticks};
};

TEST_F(InletsTest, AFrameAfterAGapIsNotTakenAndTheRestIsAskedFor) {
  asked(5 * kMillisecond);
  frame(1, 0, 4);
  frame(1, 8, 12);
  EXPECT_EQ(inlets.known_until(link), 4);
  EXPECT_THAT(asked(kMillisecond), ElementsAre(Pair(1, 4)));
  frame(1, 2, 12);
  EXPECT_EQ(inlets.known_until(link), 12);
}

TEST_F(InletsTest, FramesThatOvertakeOthersCountOnceThoseHaveCome) {
  frame(1, 8, 12);
  frame(1, 4, 8);
  frame(1, 16, 20);
  EXPECT_EQ(inlets.known_until(link), 0);
  frame(1, 0, 4);
  EXPECT_EQ(inlets.known_until(link), 12);
  frame(1, 12, 16);
  EXPECT_EQ(inlets.known_until(link), 20);
}

TEST_F(InletsTest, WithTheLeadInHandTheTwinIsAskedOnlyAfterASilence) {
  EXPECT_THAT(asked(2 * kMillisecond, 100), IsEmpty());
  frame(1, 0, 4);
  EXPECT_THAT(asked(3 * kMillisecond, 100), ElementsAre(Pair(1, 4), Pair(2, 4)));
}

TEST_F(InletsTest, WithHalfTheLeadGoneItIsAskedAtOnceAndLetGoLater) {
  EXPECT_THAT(asked(kMillisecond, 4), ElementsAre(Pair(2, 0)));
  EXPECT_THAT(asked(50 * kMillisecond), ElementsAre(Pair(2, msg::kCancel)));
}

TEST_F(InletsTest, ATwinThatIsNoQuickerIsLetGoThoughTheRunStaysLate) {
  std::vector<std::pair<Peer, Tick>> of_twin;
  for (Tick tick = 0; tick < 200; ++tick) {
    for (const auto& want : asked(kMillisecond, 0)) {
      if (want.first == 2) of_twin.push_back(want);
    }
    frame(1, tick, tick + 1);
    if (of_twin.size() == 1) frame(2, tick, tick + 1);
  }
  EXPECT_THAT(of_twin, ElementsAre(Pair(2, 0), Pair(2, msg::kCancel)));
}

TEST_F(InletsTest, ASupplierFarBehindItsTwinIsToldToSkipAhead) {
  inlets.disconnected(1);
  EXPECT_THAT(asked(5 * kMillisecond), ElementsAre(Pair(2, 0)));
  frame(2, 0, 100);
  frame(1, 0, 4);
  EXPECT_THAT(asked(kMillisecond), ElementsAre(Pair(1, 100)));
}

}  // namespace
}  // namespace myelin
