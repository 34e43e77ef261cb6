#include "links/inlets.h"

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
    context.progress = {.phase = Phase::kRunning, .clock = 1};
    context.progress.end = 100'000;
    context.clock.observe({1, 0}, context.now, context.now);
    inlets.need_from(0, 0);
    EXPECT_THAT(asked(kMillisecond), ElementsAre(Pair(1, 0)));
  }

  void frame(NodeId from, Tick first, Tick last) { inlets.receive(from, {{{link, first, last, {}}}}); }
  // Who was asked for the link in that time, and from which tick. The eye waits to compute `waiting`, if
  // given.
  std::vector<std::pair<Peer, Tick>> asked(Nanos time, std::optional<Tick> waiting = std::nullopt) {
    const Nanos since = context.now;
    run_for(time, [&] {
      if (waiting) inlets.starved(link, *waiting, since);
      inlets.poll();
    });
    std::vector<std::pair<Peer, Tick>> wants;
    for (const auto& [node, message] : std::exchange(sent, {})) {
      for (const msg::Want& want : std::get<msg::Subscribe>(message).wants) {
        if (want.feed == link) wants.emplace_back(node, want.from);
      }
    }
    return wants;
  }

  const FeedId link = context.run->feeds.into(0).front();
  Inlets inlets{context};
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

TEST_F(InletsTest, WithTheLeadInHandTheTwinIsAskedOnlyAfterASilence) {
  EXPECT_THAT(asked(2 * kMillisecond, 100), IsEmpty());
  frame(1, 0, 4);
  EXPECT_THAT(asked(3 * kMillisecond, 100), ElementsAre(Pair(1, 4), Pair(2, 4)));
}

TEST_F(InletsTest, WithHalfTheLeadGoneItIsAskedAtOnceAndLetGoLater) {
  EXPECT_THAT(asked(kMillisecond, 4), ElementsAre(Pair(2, 0)));
  EXPECT_THAT(asked(50 * kMillisecond), ElementsAre(Pair(2, msg::kCancel)));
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
