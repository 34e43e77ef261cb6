#include "base/codec.h"
#include "base/errors.h"
#include "realtime/stepper.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

class MidwayTest : public ::testing::TestWithParam<ModuleId>, protected testing::LoneNode {
 protected:
  MidwayTest() { first.load({.module = GetParam()}, serial); }

  // Every link's first sender fires in every third tick, and every other tick has a sample.
  void run_until(Stepper& stepper, Tick stop) const {
    for (std::size_t index = 0; const FeedId id : context.run->feeds.into(GetParam())) {
      const Feed& feed = context.run->feeds[id];
      const bool is_link = feed.kind == Feed::Kind::kLink;
      const auto values =
          is_link ? std::vector{feed.senders[0].first} : std::vector(2, std::bit_cast<std::uint32_t>(1.F));
      Track heard;
      heard.reset(-feed.reach);
      heard.pad_to(0);
      while (heard.to() < stop) heard.push(heard.to() % (is_link ? 3 : 2) == 0 ? values : Track::Values());
      stepper.take_intake(index++, heard, heard, stop);
    }
    stepper.run(stop);
    if (stop % kBlockTicks == 0) stepper.close_block();
  }
  Checkpoint save_at(Tick tick) {
    run_until(first, kBlockTicks);
    run_until(first, tick);
    first.cut_stub();
    first.block->lateness_us.resize(kBlockTicks);
    first.save_midway();
    return *std::exchange(first.checkpoint, nullptr);
  }

  Serial serial;
  Stepper first{context.run, GetParam(), 1};
  Stepper second{context.run, GetParam(), 1};
};

TEST_P(MidwayTest, ACopyThatGoesOnFromWithinABlockFinishesTheSameBlockAndCanResendItsSpikes) {
  second.load(save_at(57), serial);
  second.recall({});
  ASSERT_GT(first.projected.count(), 0);
  EXPECT_EQ(encode_lists(second.projected), encode_lists(first.projected));
  for (const Tick stop : {64, 96}) {
    run_until(first, stop);
    run_until(second, stop);
    EXPECT_EQ(encode(*second.block), encode(*first.block));
  }
}

TEST_P(MidwayTest, AStateWithAnotherPastIsRefused) {
  Checkpoint midway = save_at(33);
  ++midway.digest;
  EXPECT_THROW(second.load(midway, serial), DecodeError);
}

INSTANTIATE_TEST_SUITE_P(BothModules, MidwayTest, ::testing::Values(0, 1));

}  // namespace
}  // namespace myelin
