#include "realtime/outlets.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::IsEmpty;

// Node 0 is the source of two links, to which node 1 subscribes. The run has no clock.
class OutletsTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  OutletsTest() {
    ticks.view = RunView(context, std::make_shared<Placement>(context.placement));
    for (const FeedId link : {0, 1}) {
      outlets.offer(link, &sources[link]);
      outlets.receive(1, {{{link, 0}}});
    }
  }

  Tick batch(FeedId link) const { return context.run->feeds[link].batch; }
  void compute(FeedId link, Tick stop) {
    while (sources[link].to() < stop) sources[link].close_tick();
    outlets.moved(link);
  }
  // The frames of each message, as feed and end.
  std::vector<std::vector<std::pair<FeedId, Tick>>> messages() {
    outlets.poll();
    std::vector<std::vector<std::pair<FeedId, Tick>>> all;
    for (const auto& [peer, message] : std::exchange(datagrams, {})) {
      auto& frames = all.emplace_back();
      for (const Frame& frame : std::get<msg::Frames>(message).frames)
        frames.emplace_back(frame.feed, frame.to);
    }
    return all;
  }

  TickContext ticks{context.host.tick_host(), 0, context.run};
  std::array<Raster, 2> sources;
  Outlets outlets{ticks};
};

TEST_F(OutletsTest, AFrameIsSentOnceWhenItsBatchIsComplete) {
  compute(0, batch(0) - 1);
  EXPECT_THAT(messages(), IsEmpty());
  compute(0, batch(0));
  EXPECT_THAT(messages(), ElementsAre(ElementsAre(FieldsAre(0, batch(0)))));
  EXPECT_THAT(messages(), IsEmpty());
}

TEST_F(OutletsTest, AMessageWaitsForAJobThatIsAboutToAddToIt) {
  outlets.expect(1, batch(1));
  compute(0, batch(0));
  EXPECT_THAT(messages(), IsEmpty());
  compute(1, batch(1));
  EXPECT_THAT(messages(), ElementsAre(ElementsAre(FieldsAre(0, batch(0)), FieldsAre(1, batch(1)))));
}

TEST_F(OutletsTest, ButNoLongerThanAStepIsAllowed) {
  outlets.expect(1, batch(1));
  compute(0, batch(0));
  EXPECT_EQ(outlets.poll(), ticks.now + ticks.allowance(0));
  ticks.now += ticks.allowance(0);
  EXPECT_THAT(messages(), ElementsAre(ElementsAre(FieldsAre(0, batch(0)))));
}

TEST_F(OutletsTest, APeerWithABacklogGetsAllItsTicksInOneFrameOnceThatHasGone) {
  backlogs[1] = 64 << 20;
  compute(0, 100);
  EXPECT_THAT(messages(), IsEmpty());
  compute(0, 200);
  backlogs.clear();
  ticks.now += kTickLength;
  EXPECT_THAT(messages(), ElementsAre(ElementsAre(FieldsAre(0, 200))));
}

TEST_F(OutletsTest, TheNodesOwnModulesGetTheirTicksInNoMessage) {
  outlets.receive(1, {{{0, msg::kCancel}}});
  outlets.receive(0, {{{0, 0}}});
  compute(0, 20);
  Tick served = 0;
  EXPECT_TRUE(outlets.serve_own([&](FeedId, const Raster& raster) { served = raster.to(); }));
  EXPECT_EQ(served, 20);
  EXPECT_THAT(messages(), IsEmpty());
}

}  // namespace
}  // namespace myelin
