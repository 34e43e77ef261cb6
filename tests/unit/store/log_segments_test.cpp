#include "store/log_segments.h"

#include "base/codec.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "store/lean_recovery.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

class LogSegmentsTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  // Blocks that are smaller and larger than the parts in which a segment is read.
  LogSegmentsTest() {
    std::vector<LogRecord> records{testing::checkpoint_at(0)};
    for (Tick from = 0; const std::size_t size : sizes) {
      Block block = testing::example_block(from);
      block.unrecorded.assign(size, 7);
      from += kBlockTicks;
      records.emplace_back(std::make_shared<Block>(block));
    }
    append_to_segment(files(), context.run->id, 0, true, records);
  }

  const std::vector<std::size_t> sizes{3 << 20, 3 << 20, 9 << 20, 10, 1 << 20};
};

class LeanRecovery : public ::testing::Test, protected testing::LoneNode {
 protected:
  // Another module has kept the segment from going.
  LeanRecovery() {
    std::vector<LogRecord> records;
    for (Tick from = 0; from < 5 * kChunkTicks; from += kBlockTicks) {
      if (from % kChunkTicks == 0) records.emplace_back(testing::checkpoint_at(from));
      records.emplace_back(testing::block_at(from));
    }
    append_to_segment(files(), setup.id, 0, true, records);
    for (Tick start = 0; start < 4 * kChunkTicks; start += kChunkTicks)
      write_chunk(files(), setup.id, 0, start, std::vector<Bytes>(items_per_chunk(0), Bytes(1)));
  }

  Tick start() { return recover_lean_log(files(), setup, 0).tails.at(0).start(); }

  myelin::Setup setup = testing::example_setup();
};

TEST_F(LeanRecovery, LoadsOnlyWhatTheEarliestPossibleSavedMarkNeeds) {
  const RecoveredLog log = recover_lean_log(files(), setup, 0);
  EXPECT_EQ(log.tails.at(0).base(), 3 * kChunkTicks);
  EXPECT_EQ(log.tails.at(0).start(), 3 * kChunkTicks);
  EXPECT_EQ(log.tails.at(0).end(), 5 * kChunkTicks);
  EXPECT_THAT(log.salvage.at(0), ::testing::IsEmpty());
}

TEST_F(LeanRecovery, LoadsTheTicksOfADamagedChunk) {
  files().replace(layout::chunk(setup.id, 0, 2 * kChunkTicks), Bytes(1));
  EXPECT_EQ(start(), kChunkTicks);
}

TEST_F(LeanRecovery, LeavesOutTheCheckpointsBeforeThatOfAWrittenSnapshot) {
  const std::vector<Tick> bases{4 * kChunkTicks + 512, 4 * kChunkTicks + 1024, 4 * kChunkTicks + 1536};
  for (std::uint32_t number = 0; number < bases.size(); ++number) {
    setup.options.snapshots.push_back(bases[number] + kLongestReach);
    append_to_segment(files(), setup.id, 0, false, {testing::checkpoint_at(bases[number])});
    write_snapshot(files(), setup.id, number, {testing::checkpoint_at(bases[number])});
  }
  const auto base = [&] { return recover_lean_log(files(), setup, 0).tails.at(0).base(); };
  EXPECT_EQ(base(), bases[2]);
  EXPECT_EQ(start(), 3 * kChunkTicks);
  files().replace(layout::snapshot(setup.id, 0, 1), Bytes(1));
  EXPECT_EQ(base(), bases[0]);
}

TEST_F(LeanRecovery, ALargeLogGivesTheSameSnapshotAsASmallOne) {
  for (const Tick tick : {Tick{0}, 2 * kChunkTicks, 5 * kChunkTicks}) {
    const auto snapshot = [&](std::int64_t large_bytes) {
      std::string error;
      Snapshot found =
          snapshots_in_log(files(), setup, tick, std::vector<ModuleId>{0}, error, {}, large_bytes).at(0);
      unspill(files(), found.blocks);
      return encode(found);
    };
    EXPECT_TRUE(snapshot(0) == snapshot(INT64_MAX)) << tick;
  }
}

TEST_F(LeanRecovery, LoadsWhatASnapshotIsYetToBeMadeFrom) {
  setup.options.snapshots = {kChunkTicks + 1000};
  EXPECT_EQ(start(), kChunkTicks);
}

TEST_F(LogSegmentsTest, ALargeSegmentIsReadWhole) {
  const RecoveredLog log = recover_log(files(), *context.run);
  EXPECT_TRUE(log.problems.empty());
  ASSERT_EQ(log.tails.at(0).end(), 160);
  for (Tick from = 0; from < 160; from += kBlockTicks)
    EXPECT_EQ(log.tails.at(0).block_at(from)->unrecorded, Bytes(sizes[from / kBlockTicks], 7));
}

TEST_F(LogSegmentsTest, DamageFarInIsFoundAndWhatIsBeforeItCounts) {
  const std::string path = segment_path(context.run->id, 0);
  Bytes file = files().read(path);
  file[12 << 20] ^= 1U;
  files().replace(path, file);
  const RecoveredLog log = recover_log(files(), *context.run);
  EXPECT_EQ(log.problems.size(), 1);
  EXPECT_EQ(log.tails.at(0).end(), 64);
}

TEST_F(LogSegmentsTest, ZerosAreATornWriteOnlyIfTheyLastThroughAllLaterParts) {
  const std::string path = segment_path(context.run->id, 0);
  files().append(path, Bytes(9 << 20, 0));
  EXPECT_TRUE(recover_log(files(), *context.run).problems.empty());
  files().append(path, Bytes{1});
  EXPECT_EQ(recover_log(files(), *context.run).problems.size(), 1);
}

TEST_F(LogSegmentsTest, AReaderKeepsOnlyTheRecordThatItAsksFor) {
  const Tail tail = recover_log(files(), *context.run, 64).tails.at(0);
  EXPECT_LT(tail.bytes(), 10'000);
  EXPECT_TRUE(tail.block_at(32)->record.empty());
  EXPECT_EQ(tail.items(64, 96), std::vector<Bytes>{testing::example_block(64).record});
}

}  // namespace
}  // namespace myelin
