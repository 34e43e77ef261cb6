#include <gmock/gmock.h>

#include <numeric>

#include "sim/world/disk.h"
#include "store/log_segments.h"
#include "unit/protocol/example.h"

namespace myelin {
namespace {

using testing::block_at;
using testing::checkpoint_at;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class RecoveryTest : public ::testing::Test {
 protected:
  void write(SegmentNumber segment, const std::vector<LogRecord>& records) {
    append_to_segment(disk, setup.id, segment, !disk.exists(path(segment)), records);
  }
  void write_blocks(SegmentNumber segment, Tick from, Tick to) {
    for (Tick tick = from; tick < to; tick += kBlockTicks) write(segment, {block_at(tick)});
  }
  std::string path(SegmentNumber segment) const { return segment_path(setup.id, segment); }
  RecoveredLog recover() { return recover_log(disk, setup); }
  // Its start, base and end.
  std::tuple<Tick, Tick, Tick> span(ModuleId module = 0) {
    const Tail tail = recover().tails.at(module);
    return {tail.start(), tail.base(), tail.end()};
  }

  myelin::Setup setup = testing::example_setup();
  sim::Timeline timeline{1};
  sim::Disk disk{timeline};
};

TEST_F(RecoveryTest, JoinsSegmentsAndKeepsModulesApart) {
  write(0, {checkpoint_at(0), checkpoint_at(0, 1), block_at(0, 1), block_at(0)});
  write(1, {checkpoint_at(64), block_at(0), block_at(32)});
  EXPECT_EQ(span(0), std::tuple(0, 0, 64));
  EXPECT_EQ(span(1), std::tuple(0, 0, 32));
  EXPECT_EQ(recover().tails.at(0).checkpoints().size(), 2);
  EXPECT_THAT(recover().segments, ElementsAre(0, 1));
}

// As an earlier release left the disk of a fork's new holder.
TEST_F(RecoveryTest, BlocksWithOnlyTheRecordDoNotLeadOnFromTheFirstState) {
  Raster spikes(0);
  spikes.push(std::vector<NeuronId>{0});
  while (spikes.to() < kBlockTicks) spikes.close_tick();
  Block inherited = *block_at(0);
  inherited.record = encode_record_block({inherited.digest, encode_spikes(spikes, 1)});
  std::ranges::fill(inherited.spikes, 0);
  write(0, {checkpoint_at(0), std::make_shared<Block>(inherited)});
  write_blocks(0, kBlockTicks, 1024);
  EXPECT_EQ(span(), std::tuple(0, 0, 1024));

  setup.options.forked_at = 1000;
  EXPECT_EQ(span(), std::tuple(0, kMaxTick, 1024));
  EXPECT_EQ(recover().tails.at(0).checkpoint_by(1024), nullptr);
  EXPECT_EQ(recover_log(disk, setup, kMaxTick).tails.at(0).base(), kMaxTick);
  write(0, {checkpoint_at(960)});
  EXPECT_EQ(span(), std::tuple(0, 960, 1024));
}

TEST_F(RecoveryTest, ATornWriteCostsOnlyItselfAndIsNoProblem) {
  write(0, {checkpoint_at(0), block_at(0)});
  const std::size_t synced = disk.read(path(0)).size();
  write(0, {block_at(32)});
  for (Bytes file = disk.read(path(0)); file.size() > synced;) {
    file.pop_back();
    disk.replace(path(0), file);
    ASSERT_EQ(span(), std::tuple(0, 0, 32));
    ASSERT_TRUE(recover().problems.empty());
  }
}

TEST_F(RecoveryTest, AWriteThatHasItsLengthButNotItsContentIsNoProblem) {
  write(0, {checkpoint_at(0), block_at(0)});
  const std::size_t synced = disk.read(path(0)).size();
  write(0, {block_at(32), block_at(64)});
  const Bytes intact = disk.read(path(0));
  // The last byte of a block is a zero of its own.
  for (std::size_t written = synced; written < std::midpoint(synced, intact.size()) - 1; ++written) {
    Bytes file = intact;
    std::ranges::fill(std::span(file).subspan(written), 0);
    disk.replace(path(0), file);
    ASSERT_EQ(span(), std::tuple(0, 0, 32));
    ASSERT_TRUE(recover().problems.empty()) << written;
  }
  disk.replace(path(1), Bytes(5000, 0));
  EXPECT_TRUE(recover().problems.empty());
  EXPECT_THAT(recover().segments, ElementsAre(0, 1));
}

TEST_F(RecoveryTest, ZerosHideNoDamageBeforeThemAndAreDamageIfAnythingFollows) {
  write(0, {checkpoint_at(0), block_at(0)});
  const std::size_t first = disk.read(path(0)).size();
  write(0, {block_at(32)});
  const std::size_t second = disk.read(path(0)).size();
  write(0, {block_at(64)});
  const Bytes intact = disk.read(path(0));
  const auto problems = [&](const Bytes& file) {
    disk.replace(path(0), file);
    return recover().problems;
  };
  const auto reported = ElementsAre(HasSubstr("is damaged, or a power cut"));

  for (std::size_t at = second; at < intact.size(); ++at) {
    Bytes last_flipped = intact;
    last_flipped[at] ^= 1U;
    ASSERT_THAT(problems(last_flipped), reported) << at;
  }
  Bytes with_gap = intact;
  std::ranges::fill(std::span(with_gap).subspan(first, second - first), 0);
  EXPECT_THAT(problems(with_gap), reported);
  Bytes flipped_and_torn = intact;
  flipped_and_torn[std::midpoint(first, second)] ^= 1U;
  flipped_and_torn.resize(intact.size() + 4096);
  EXPECT_THAT(problems(flipped_and_torn), reported);
}

TEST_F(RecoveryTest, NoFlippedBitLetsItsRecordOrALaterOneThrough) {
  write(0, {checkpoint_at(0), block_at(0)});
  const std::size_t from = disk.read(path(0)).size();
  write(0, {block_at(32)});
  const std::size_t to = disk.read(path(0)).size();
  write(0, {block_at(64)});
  const Bytes intact = disk.read(path(0));
  for (std::size_t at = from; at < to; ++at) {
    Bytes file = intact;
    file[at] ^= 1U << (at % 8);
    disk.replace(path(0), file);
    ASSERT_EQ(span(), std::tuple(0, 0, 32));
  }
  EXPECT_THAT(recover().problems, ElementsAre(HasSubstr(path(0) + " is damaged")));
}

TEST_F(RecoveryTest, AStaleSegmentThatCameBackDoesNotHideTheNewerChain) {
  write(0, {checkpoint_at(0), block_at(0), block_at(32)});
  write_blocks(3, 2 * kChunkTicks - 64, 2 * kChunkTicks + 128);
  write(3, {checkpoint_at(2 * kChunkTicks + 64)});
  EXPECT_EQ(span(), std::tuple(2 * kChunkTicks, 2 * kChunkTicks + 64, 2 * kChunkTicks + 128));
}

TEST_F(RecoveryTest, KeepsAWholeChunkBeforeTheBaseInCaseItIsNotArchived) {
  write_blocks(0, kChunkTicks, 2 * kChunkTicks + 32);
  write(0, {checkpoint_at(2 * kChunkTicks)});
  EXPECT_EQ(span(), std::tuple(kChunkTicks, 2 * kChunkTicks, 2 * kChunkTicks + 32));
}

TEST_F(RecoveryTest, ACheckpointWithoutTheStartOfItsChunkIsNoUse) {
  write(0, {block_at(32), checkpoint_at(64), block_at(64)});
  EXPECT_TRUE(recover().tails.empty());
}

TEST_F(RecoveryTest, StopsAtABlockOfAnotherPast) {
  Block foreign = testing::example_block(32);
  foreign.previous += 1;
  write(0, {checkpoint_at(0), block_at(0), std::make_shared<Block>(foreign), block_at(64)});
  EXPECT_EQ(span(), std::tuple(0, 0, 32));
}

TEST_F(RecoveryTest, AnotherRunsSegmentIsDamage) {
  append_to_segment(disk, setup.id + 1, 0, true, {checkpoint_at(0)});
  disk.replace(path(0), disk.read(segment_path(setup.id + 1, 0)));
  EXPECT_TRUE(recover().tails.empty());
  EXPECT_EQ(recover().problems.size(), 1);
}

TEST_F(RecoveryTest, AMalformedRecordWithARightChecksumIsDamage) {
  for (const BlockPtr& block : {BlockPtr{}, block_at(32, 2), BlockPtr(std::make_shared<Block>())}) {
    disk.remove(path(0));
    write(0, {checkpoint_at(0), block_at(0), block});
    EXPECT_EQ(span(), std::tuple(0, 0, 32));
    EXPECT_EQ(recover().problems.size(), 1);
  }
}

}  // namespace
}  // namespace myelin
