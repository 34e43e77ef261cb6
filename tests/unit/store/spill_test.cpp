#include "store/spill.h"

#include "store/layout.h"
#include "store/module_log.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

constexpr std::size_t kBudget = 1 << 20;
constexpr Tick kSpillTestEnd = 64 * kBlockTicks;

// Of 256 KiB.
BlockPtr probed_block(Tick from) {
  auto block = std::make_shared<Block>(*testing::block_at(from));
  block->record =
      encode_record_block({block->digest, {1, 2}, std::vector(1 << 16, static_cast<float>(from))});
  return block;
}

class SpillTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  SpillTest() {
    log->put(0, Tail::at_first_tick(0, 0));
    for (Tick from = 0; from < kSpillTestEnd; from += kBlockTicks) log->tail(0).extend(probed_block(from));
  }

  void wait() {
    run_for(3 * kSecond, [&] {
      log->keep_within(kBudget);
      log->poll();
    });
  }

  void expect_all_blocks_within_the_budget() {
    EXPECT_LE(log->tail(0).resident_bytes(), kBudget);
    for (Tick from = 0; from < kSpillTestEnd; from += kBlockTicks) {
      const BlockPtr block = unspill(files(), log->tail(0).block_at(from));
      EXPECT_TRUE(block->record == probed_block(from)->record && block->intake == probed_block(from)->intake);
    }
  }

  std::size_t segments() { return files().list(layout::module_log(context.run->id)).size(); }

  std::optional<ModuleLog> log{std::in_place, context, RecoveredLog()};
};

TEST_F(SpillTest, OnlySyncedBlocksLeaveTheMemory) {
  files().syncs_fail = true;
  wait();
  EXPECT_EQ(log->tail(0).resident_bytes(), log->tail(0).bytes());
  EXPECT_TRUE(log->is_backed_up());
  files().syncs_fail = false;
  wait();
  EXPECT_FALSE(log->is_backed_up());
  expect_all_blocks_within_the_budget();
}

TEST_F(SpillTest, SpikesLeaveTheMemoryToo) {
  const Bytes spikes(kBudget / 8, 7);
  for (Tick from = kSpillTestEnd; from < 2 * kSpillTestEnd; from += kBlockTicks) {
    auto block = std::make_shared<Block>(*testing::block_at(from));
    block->record = encode_record_block({block->digest, spikes});
    block->unrecorded = spikes;
    log->tail(0).extend(block);
  }
  wait();
  EXPECT_LE(log->tail(0).resident_bytes(), kBudget);
  const BlockPtr recalled = with_spikes(files(), log->tail(0).block_at(kSpillTestEnd));
  EXPECT_TRUE(decode_record_block(recalled->record).spikes == spikes && recalled->unrecorded == spikes);
}

TEST_F(SpillTest, AStartLoadsNoneAndWritesThemAllAgain) {
  wait();
  log.emplace(context, recover_log(files(), *context.run, std::nullopt, {},
                                   [](const RecordKey&) { return Load::kSpilled; }));
  expect_all_blocks_within_the_budget();
  wait();
  EXPECT_EQ(segments(), 1);
  expect_all_blocks_within_the_budget();
}

TEST_F(SpillTest, ASegmentOutlivesARewriteForAJobThatHasOneOfItsBlocks) {
  wait();
  BlockPtr held = log->tail(0).block_at(0);
  log->rewrite();
  wait();
  EXPECT_TRUE(unspill(files(), held)->record == probed_block(0)->record);
  held.reset();
  wait();
  EXPECT_EQ(segments(), 1);
}

TEST_F(SpillTest, ALostBlockMakesTheNodeRecoverItsLog) {
  wait();
  files().remove(segment_path(context.run->id, 0));
  EXPECT_THROW(unspill(files(), log->tail(0).block_at(0)), DiskError);
  wait();
  EXPECT_TRUE(log->worth_recovering());
}

}  // namespace
}  // namespace myelin
