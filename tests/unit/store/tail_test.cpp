#include "store/tail.h"

#include <gtest/gtest.h>

#include "unit/protocol/example.h"

namespace myelin {
namespace {

using testing::block_at;
using testing::checkpoint_at;

Tail tail_to(Tick end) {
  Tail tail = Tail::at_first_tick(0, 0);
  while (tail.end() < end) tail.extend(block_at(tail.end()));
  return tail;
}

TEST(Tail, TakesOnlyTheNextBlockOfItsOwnPast) {
  Tail tail = tail_to(64);
  Block foreign = testing::example_block(64);
  foreign.previous += 1;
  EXPECT_FALSE(tail.continues_with(foreign));
  EXPECT_THROW(tail.extend(std::make_shared<Block>(foreign)), std::logic_error);
  EXPECT_THROW(tail.extend(block_at(96)), std::logic_error);
  EXPECT_EQ(tail.end(), 64);
}

// Of lock-step, with the digest 100 + t at each mark t.
BlockPtr cut_at(Tick reach) {
  Block block = testing::example_block(round_down(reach - 1, kBlockTicks));
  while (std::ssize(block.tick_digests) < reach - block.from)
    block.tick_digests.push_back(101 + block.from + block.tick_digests.size());
  return std::make_shared<Block>(std::move(block));
}

TEST(Tail, KeepsTheLongestStubUntilItsBlockIsWhole) {
  Tail tail = tail_to(32);
  for (const Tick reach : {40, 50, 45}) tail.extend(cut_at(reach));
  EXPECT_EQ(tail.end(), 32);
  EXPECT_EQ(tail.reach(), 50);
  EXPECT_TRUE(tail.matches({41, 141}));
  EXPECT_FALSE(tail.matches({41, 142}));
  EXPECT_FALSE(tail.matches({51, 151}));
  Block other = *cut_at(64);
  other.tick_digests[49 - 32] += 1;
  EXPECT_FALSE(tail.continues_with(other));
  tail.extend(cut_at(64));
  EXPECT_EQ(tail.end(), 64);
  EXPECT_EQ(tail.reach(), 64);
  EXPECT_TRUE(tail.matches({41, 141}));
}

TEST(Tail, BlocksBeforeItsBaseMustLeadToIt) {
  Tail tail(0, checkpoint_at(64));
  tail.extend(block_at(0));
  Block other = testing::example_block(32);
  EXPECT_TRUE(tail.continues_with(other));
  other.digest += 1;
  EXPECT_FALSE(tail.continues_with(other));
}

TEST(Tail, IgnoresACheckpointThatItsBlocksDoNotBearOut) {
  Tail tail = tail_to(128);
  tail.add(checkpoint_at(64));
  for (const Tick tick : {32, 64, 100, 160}) tail.add(checkpoint_at(tick));
  tail.add(std::make_shared<Checkpoint>(Checkpoint{0, 96, 1, {1}}));
  EXPECT_EQ(tail.checkpoints().size(), 2);
  EXPECT_EQ(tail.checkpoint_by(63)->tick, 0);
  EXPECT_EQ(tail.checkpoint_by(128)->tick, 64);
}

TEST(Tail, PrunesOnlyWhatIsArchivedAndBehindASettledCheckpoint) {
  Tail tail = tail_to(3 * kChunkTicks);
  const std::size_t bytes = tail.bytes();
  const Tick checkpoint = 2 * kChunkTicks + 64;
  tail.add(checkpoint_at(checkpoint));

  tail.prune(checkpoint - 1, 3 * kChunkTicks);
  EXPECT_EQ(std::pair(tail.start(), tail.base()), std::pair(Tick{0}, Tick{0}));
  tail.prune(checkpoint, kChunkTicks);
  EXPECT_EQ(std::pair(tail.start(), tail.base()), std::pair(kChunkTicks, checkpoint));
  tail.prune(3 * kChunkTicks, 3 * kChunkTicks);
  EXPECT_EQ(tail.start(), 2 * kChunkTicks);
  EXPECT_EQ(tail.block_at(tail.start())->from, tail.start());
  EXPECT_NEAR(3 * tail.bytes(), bytes, 300);
}

TEST(Tail, GivesItemsUpToTheLimitOrTheEndOfAChunk) {
  const Tail tail = tail_to(kChunkTicks + 64);
  EXPECT_EQ(tail.items(40, 65), (std::vector{block_at(32)->record, block_at(64)->record}));
  EXPECT_EQ(tail.items(kChunkTicks - 1, 2 * kChunkTicks).size(), 1);
  EXPECT_EQ(tail.items(kChunkTicks, 2 * kChunkTicks).size(), 2);
  EXPECT_TRUE(tail.items(40, 40).empty());
}

TEST(Tail, GivesLargeItemsAFewAtATime) {
  Tail tail = Tail::at_first_tick(0, 0);
  for (const std::size_t halves : {1, 1, 3, 1}) {
    Block block = testing::example_block(tail.end());
    block.record.resize(halves * kAnswerBytesFromMemory / 2);
    tail.extend(std::make_shared<Block>(block));
  }
  EXPECT_EQ(tail.items(0, 128).size(), 2);
  EXPECT_EQ(tail.items(64, 128).size(), 1);
}

TEST(Tail, CountsItsCheckpointsAmongItsBytes) {
  Tail tail = tail_to(64);
  const std::size_t blocks = tail.bytes();
  tail.add(std::make_shared<Checkpoint>(Checkpoint{0, 32, 32, Bytes(5000)}));
  tail.add(std::make_shared<Checkpoint>(Checkpoint{0, 64, 64, Bytes(700)}));
  EXPECT_EQ(tail.bytes(), blocks + 5700);
  tail.prune(64, 0);
  EXPECT_EQ(tail.bytes(), blocks + 700);
}

}  // namespace
}  // namespace myelin
