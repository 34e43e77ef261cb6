#include "realtime/inlets.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

// Node 0 computes the eye, which hears the leg from nodes 1 and 2.
class InletsTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  InletsTest() {
    view.phase = Phase::kRunning;
    inlets.need_from(0, 0);
    EXPECT_THAT(asked(kMillisecond), ElementsAre(Pair(1, 0), Pair(2, 0)));
  }

  void frame(NodeId from, Tick first, Tick last) { inlets.receive(from, {{{link, first, last, {}}}}); }
  Tick known_until() const { return ticks.heard[link].to(); }
  void place_leg(std::vector<Holder> holders) {
    Placement placement = *view.placement;
    placement.holders[1] = std::move(holders);
    ++placement.version;
    view.placement = std::make_shared<Placement>(std::move(placement));
  }
  // Who was asked for the link in that time, and from which tick.
  std::vector<std::pair<Peer, Tick>> asked(Nanos time, bool starved = false) {
    std::vector<std::pair<Peer, Tick>> wants;
    for (const Nanos since = now; now < since + time;) {
      now += kMillisecond;
      if (starved) inlets.starved(link, since);
      inlets.poll();
      for (const auto& [node, message] : std::exchange(datagrams, {})) {
        for (const msg::Want& want : std::get<msg::Subscribe>(message).wants) {
          if (want.feed == link) wants.emplace_back(node, want.from);
        }
      }
    }
    return wants;
  }

  const FeedId link = context.run->feeds.into(0).front();
  TickContext ticks{context.host.tick_host(), 0, context.run};
  RunView view{context, std::make_shared<Placement>(context.placement)};
  Nanos now = 0;
  Inlets inlets{ticks, view, now};
};

TEST_F(InletsTest, WhicheverCopyComesFirstCounts) {
  frame(2, 0, 4);
  frame(1, 0, 3);
  EXPECT_EQ(known_until(), 4);
  frame(1, 3, 8);
  EXPECT_EQ(known_until(), 8);
  EXPECT_THAT(asked(50 * kMillisecond), IsEmpty());
}

TEST_F(InletsTest, AFrameAfterAGapIsNotTakenAndTheOtherCopyFillsIt) {
  asked(5 * kMillisecond);
  frame(1, 0, 4);
  frame(1, 8, 12);
  EXPECT_EQ(known_until(), 4);
  EXPECT_THAT(asked(kMillisecond), IsEmpty());
  frame(2, 2, 9);
  EXPECT_EQ(known_until(), 12);
}

TEST_F(InletsTest, TheOnlyCopyIsAskedAtOnceForAGap) {
  place_leg({{1, true}, {2, false}});
  EXPECT_THAT(asked(5 * kMillisecond), ElementsAre(Pair(2, msg::kCancel)));
  frame(1, 0, 4);
  frame(1, 8, 12);
  EXPECT_THAT(asked(kMillisecond), ElementsAre(Pair(1, 4)));
}

TEST_F(InletsTest, FramesThatOvertakeOthersCountOnceThoseHaveCome) {
  frame(1, 8, 12);
  frame(1, 4, 8);
  frame(1, 16, 20);
  EXPECT_EQ(known_until(), 0);
  frame(1, 0, 4);
  EXPECT_EQ(known_until(), 12);
  frame(1, 12, 16);
  EXPECT_EQ(known_until(), 20);
}

TEST_F(InletsTest, AModuleThatWaitsAsksAgainAfterASilence) {
  frame(1, 0, 4);
  EXPECT_THAT(asked(2 * kMillisecond, true), IsEmpty());
  EXPECT_THAT(asked(3 * kMillisecond, true), ElementsAre(Pair(1, 4), Pair(2, 4)));
}

TEST_F(InletsTest, ASupplierFarBehindItsTwinIsToldToSkipAhead) {
  asked(5 * kMillisecond);
  frame(2, 0, 100);
  frame(1, 0, 4);
  EXPECT_THAT(asked(kMillisecond), ElementsAre(Pair(1, 100)));
}

TEST_F(InletsTest, ASenderThatIsFarAheadIsHeardAgainOnceHalfOfItsSpikesAreUsed) {
  frame(1, 0, 4);
  const std::vector<std::uint32_t> volley(20'000);
  while (known_until() < 1000) ticks.heard[link].push(volley);
  frame(1, 1000, 1004);
  EXPECT_THAT(asked(kSecond), ElementsAre(Pair(1, msg::kCancel), Pair(2, msg::kCancel)));
  inlets.need_from(0, 400);
  EXPECT_THAT(asked(kSecond), IsEmpty());
  inlets.need_from(0, 600);
  EXPECT_THAT(asked(kMillisecond), ElementsAre(Pair(1, 1004), Pair(2, 1004)));
}

TEST_F(InletsTest, ACopyOnThisNodeIsEnoughOnlyWhileItKeepsUp) {
  Track& own = ticks.projected[1];
  own.reset(0);
  frame(1, 0, 2);
  place_leg({{1, true}, {0, true}});
  EXPECT_THAT(asked(50 * kMillisecond), ElementsAre(Pair(2, msg::kCancel)));
  for (int tick = 0; tick < 2; ++tick) own.push({});
  EXPECT_THAT(asked(50 * kMillisecond), ElementsAre(Pair(1, msg::kCancel)));
  EXPECT_THAT(asked(90 * kMillisecond, true), IsEmpty());
  EXPECT_THAT(asked(130 * kMillisecond, true), ::testing::Contains(Pair(1, 2)));
}

}  // namespace
}  // namespace myelin
