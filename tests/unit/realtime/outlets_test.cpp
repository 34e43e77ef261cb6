#include "realtime/outlets.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::IsEmpty;

// Node 0 computes both modules. Link 0 leaves module 0 and link 1 module 1, and node 1 subscribes to both.
class OutletsTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  OutletsTest() {
    for (const FeedId link : {0, 1}) {
      ticks.projected[link].reset(0);
      outlets.receive(1, {{{link, 0}}});
    }
  }

  Tick batch(FeedId link) const { return context.run->feeds[link].cadence.batch; }
  void compute(ModuleId module, Tick stop) {
    while (ticks.projected[module].to() < stop) ticks.projected[module].push({});
    worker.review(outlets.audience(), module, 0);
    if (worker.due_since() != kNever) worker.send_due();
  }
  // The frames of each message, as feed, first tick and end.
  std::vector<std::vector<std::tuple<FeedId, Tick, Tick>>> messages() {
    outlets.audience();
    outlets.poll(0);
    std::vector<std::vector<std::tuple<FeedId, Tick, Tick>>> all;
    for (const auto& [peer, message] : std::exchange(datagrams, {})) {
      auto& frames = all.emplace_back();
      for (const Frame& frame : std::get<msg::Frames>(message).frames)
        frames.emplace_back(frame.feed, frame.from, frame.to);
    }
    return all;
  }

  TickContext ticks{context.host.tick_host(), 0, context.run};
  RunView view{context, std::make_shared<Placement>(context.placement)};
  Outlets outlets{ticks, view};
  FrameSender worker{ticks};
};

TEST_F(OutletsTest, AFrameIsSentOnceWhenItsBatchIsComplete) {
  compute(0, batch(0) - 1);
  EXPECT_THAT(messages(), IsEmpty());
  compute(0, batch(0));
  EXPECT_THAT(messages(), ElementsAre(ElementsAre(FieldsAre(0, 0, batch(0)))));
  EXPECT_THAT(messages(), IsEmpty());
}

TEST_F(OutletsTest, OtherLinksToThatNodeRideAlong) {
  compute(1, batch(1) - 1);
  compute(0, batch(0));
  EXPECT_THAT(messages(), ElementsAre(ElementsAre(FieldsAre(0, 0, batch(0)), FieldsAre(1, 0, batch(1) - 1))));
  compute(1, batch(1));
  EXPECT_THAT(messages(), IsEmpty());
}

TEST_F(OutletsTest, WhatIsAskedForAgainIsSentAgain) {
  compute(0, 20);
  messages();
  outlets.receive(1, {{{0, 7}}});
  EXPECT_THAT(messages(), ElementsAre(ElementsAre(FieldsAre(0, 7, 20))));
}

TEST_F(OutletsTest, MoreThanAFrameHoldsGoesInSeveralWithNoFurtherTick) {
  messages();
  compute(0, kMaxFrameTicks + 100);
  EXPECT_THAT(messages(), ElementsAre(ElementsAre(FieldsAre(0, 0, kMaxFrameTicks)),
                                      ElementsAre(FieldsAre(0, kMaxFrameTicks, kMaxFrameTicks + 100))));
}

TEST_F(OutletsTest, APeerWithABacklogGetsAllItsTicksInOneFrameOnceThatHasGone) {
  backlogs[1] = 64 << 20;
  compute(0, 100);
  EXPECT_THAT(messages(), IsEmpty());
  compute(0, 200);
  backlogs.clear();
  EXPECT_THAT(messages(), ElementsAre(ElementsAre(FieldsAre(0, 0, 200))));
}

}  // namespace
}  // namespace myelin
