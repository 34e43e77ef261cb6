#include "store/inherited_blocks.h"

#include <gtest/gtest.h>

#include "unit/protocol/example.h"

namespace myelin {
namespace {

TEST(InheritedBlocksTest, ANewHolderHasTheFirstStateUnlessAForkMayHaveBegunAfterIt) {
  EXPECT_EQ(empty_tail({}, 0).base(), 0);
  EXPECT_EQ(empty_tail({.forked_at = 287}, 0).base(), 0);
  EXPECT_TRUE(empty_tail({.forked_at = 288}, 0).blank());
  EXPECT_TRUE(empty_tail({.first_tick = kChunkTicks, .forked_at = 9000}, 0).blank());
}

TEST(InheritedBlocksTest, AForksSpikesAreWholeOnlyFromItsCheckpointOn) {
  const RunOptions fork{.forked_at = 1000};
  EXPECT_EQ(first_whole_block({}, Tail(0, testing::checkpoint_at(640))), 0);
  EXPECT_EQ(first_whole_block(fork, Tail(0, testing::checkpoint_at(640))), 640);
  // It no longer knows which checkpoint it inherited, but that was at least 256 ticks before its block.
  EXPECT_EQ(first_whole_block(fork, Tail(0, testing::checkpoint_at(2048))), 736);
  EXPECT_EQ(first_whole_block(fork, Tail(kChunkTicks, testing::checkpoint_at(5120))), kChunkTicks);
}

}  // namespace
}  // namespace myelin
