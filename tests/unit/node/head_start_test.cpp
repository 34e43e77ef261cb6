#include "node/head_start.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

constexpr Tick kBegun = 2 * kChunkTicks - 10 * kBlockTicks;

class HeadStartTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  HeadStartTest() {
    log.put(0, Tail::at_first_tick(0, 0));
    head_start.begin(testing::checkpoint_at(kBegun));
  }

  static void extend(Tail& tail, Tick end) {
    while (tail.end() < end) tail.extend(testing::block_at(tail.end()));
  }

  ModuleLog log{context, RecoveredLog{}};
  HeadStart head_start{context, log, 0};
};

TEST_F(HeadStartTest, TheLogGetsItFromAChunksStartOnceItsBaseCanCount) {
  constexpr Tick kNext = 2 * kChunkTicks;
  extend(head_start.tail(), kNext + kChunkTicks / 2);
  context.progress.saved = head_start.tail().end();
  EXPECT_FALSE(head_start.take_whole()) << "it has no checkpoint in that chunk";
  head_start.tail().add(testing::checkpoint_at(kNext + kBlockTicks));
  context.progress.saved = kNext + kLongestReach;
  EXPECT_FALSE(head_start.take_whole());
  context.progress.saved += kBlockTicks;
  const Tail whole = head_start.take_whole().value_or(Tail::at_first_tick(0, 0));
  EXPECT_EQ(whole.start(), kNext);
  EXPECT_EQ(whole.base(), kNext + kBlockTicks);
  EXPECT_FALSE(head_start.is_on());
}

TEST_F(HeadStartTest, ItOrdersOneCheckpointForTheNextChunk) {
  EXPECT_FALSE(head_start.orders_base(2 * kChunkTicks - 2 * kBlockTicks));
  EXPECT_TRUE(head_start.orders_base(2 * kChunkTicks - kBlockTicks));
  EXPECT_FALSE(head_start.orders_base(2 * kChunkTicks));
}

TEST_F(HeadStartTest, ItNeverReplacesBlocksInTheLogButJoinsThem) {
  extend(head_start.tail(), 3 * kChunkTicks);
  head_start.tail().add(testing::checkpoint_at(2 * kChunkTicks));
  context.progress.saved = 3 * kChunkTicks;
  log.put(0, Tail(kChunkTicks, testing::checkpoint_at(kChunkTicks)));
  extend(log.tail(0), kBegun - kBlockTicks);
  EXPECT_FALSE(head_start.take_whole());
  EXPECT_FALSE(head_start.is_overtaken());
  extend(log.tail(0), kBegun);
  ASSERT_TRUE(head_start.is_overtaken());
  EXPECT_TRUE(head_start.rejoin());
  EXPECT_EQ(log.tail(0).start(), kChunkTicks);
  EXPECT_EQ(log.tail(0).end(), 3 * kChunkTicks);
}

TEST_F(HeadStartTest, AnotherPastIsNotJoined) {
  extend(head_start.tail(), kBegun + kBlockTicks);
  log.put(0, Tail(kChunkTicks, testing::checkpoint_at(kChunkTicks)));
  extend(log.tail(0), kBegun - kBlockTicks);
  Block other = testing::example_block(kBegun - kBlockTicks);
  ++other.digest;
  log.tail(0).extend(std::make_shared<Block>(other));
  EXPECT_FALSE(head_start.rejoin());
  EXPECT_EQ(log.tail(0).end(), kBegun);
}

}  // namespace
}  // namespace myelin
