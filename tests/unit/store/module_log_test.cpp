#include "store/module_log.h"

#include "store/layout.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

class ModuleLogTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  ModuleLogTest() { log->put(0, Tail::at_first_tick(0, 0)); }

  void wait(Nanos time = 20 * kMillisecond) {
    run_for(time, [&] { log->poll(); });
  }
  void grow_to(Tick end) {
    while (log->tail(0).end() < end) log->tail(0).extend(testing::block_at(log->tail(0).end()));
  }
  RecoveredLog after_power_loss() {
    sim::Disk left = files().durable();
    return recover_log(left, *context.run);
  }

  void damage_block(Tick from) {
    const FileExtent place = recover_log(files(), *context.run).places.at(0).at(from);
    Bytes segment = files().read(*place.path);
    segment[place.offset + place.size / 2] ^= 1;
    files().replace(*place.path, segment);
  }
  void restart() { log.emplace(context, recover_log(files(), *context.run)); }
  void hear_of_saved(Tick saved) {
    context.progress.clock = 1;
    context.hear_leader(context.members);
    context.progress.saved = saved;
  }

  std::optional<ModuleLog> log{std::in_place, context, RecoveredLog{}};
};

TEST_F(ModuleLogTest, ATickCountsOnlyOnceItWouldSurviveAPowerLoss) {
  grow_to(64);
  log->poll();
  EXPECT_EQ(log->durable(0), 0);
  wait();
  EXPECT_EQ(log->durable(0), 64);
  EXPECT_EQ(after_power_loss().tails.at(0).end(), 64);
}

TEST_F(ModuleLogTest, ALargeOneOfAnUnpacedRunLetsNoTailRunFarAheadOfItsSlowest) {
  myelin::Setup setup = *context.run;
  setup.options.paced = false;
  context.add_nodes(std::make_shared<const Blueprint>(std::move(setup)));
  grow_to(64);
  log->poll();
  EXPECT_EQ(log->furthest_worth_writing(), kMaxTick);
  Block large = *testing::block_at(64);
  large.record.resize(17 << 20);
  log->tail(0).extend(std::make_shared<Block>(std::move(large)));
  log->poll();
  EXPECT_EQ(log->furthest_worth_writing(), 96 + kChunkTicks / 2);
  // One that is catching up holds nothing back.
  hear_of_saved(kChunkTicks);
  log->poll();
  EXPECT_EQ(log->furthest_worth_writing(), 3 * kChunkTicks / 2);
}

TEST_F(ModuleLogTest, ATailThatWasGivenUpForAnEarlierOneDoesNotComeBack) {
  log->put(0, Tail(2 * kChunkTicks, testing::checkpoint_at(2 * kChunkTicks)));
  grow_to(2 * kChunkTicks + 64);
  wait();
  log->put(0, Tail::at_first_tick(0, 0));
  grow_to(96);
  wait();
  EXPECT_EQ(after_power_loss().tails.at(0).end(), 96);
}

// A power cut has brought back the later file of a module that was dropped.
TEST_F(ModuleLogTest, AFileThatGivesNoTailIsRemovedOnceTheNodeKnowsThatItIsNoHolder) {
  const RunId run = context.run->id;
  append_to_segment(files(), run, 2, true, {testing::block_at(kChunkTicks + 64)});
  restart();
  ASSERT_TRUE(log->modules().empty());
  wait();
  hear_of_saved(2 * kChunkTicks);
  wait();
  EXPECT_TRUE(files().exists(segment_path(run, 2)));
  context.placement.holders[0] = {{1, true}, {2, true}};
  wait();
  EXPECT_FALSE(files().exists(segment_path(run, 2)));
}

TEST_F(ModuleLogTest, AFileWithOnlyATornRecordIsRemovedThoughNothingElseIsWritten) {
  const std::string path = segment_path(context.run->id, 0);
  append_to_segment(files(), context.run->id, 0, true, {testing::block_at(0)});
  files().replace(path, files().read_part(path, 0, files().size(path) - 1));
  restart();
  wait();
  EXPECT_FALSE(files().exists(path));
}

TEST_F(ModuleLogTest, BlocksAfterASegmentThatLostItsEndOutliveRestartsUntilTheTailReachesThem) {
  const RunId run = context.run->id;
  append_to_segment(files(), run, 0, true, {testing::checkpoint_at(0), testing::block_at(0)});
  append_to_segment(files(), run, 1, true, {testing::block_at(64), testing::block_at(96)});
  for (int restarts = 0; restarts < 2; ++restarts) {
    restart();
    hear_of_saved(128);
    wait();
    ASSERT_TRUE(after_power_loss().problems.empty());
    ASSERT_EQ(log->salvaged_blocks(0, 64, {128, testing::block_at(96)->digest}).size(), 2);
  }
  grow_to(64);
  log->splice(0);
  wait();
  EXPECT_EQ(after_power_loss().tails.at(0).end(), 128);
  EXPECT_FALSE(files().exists(segment_path(run, 1)));
}

// With another disk's earlier checkpoint, they would give a state that is early enough.
TEST_F(ModuleLogTest, BlocksBeforeATailThatStartsTooLateStayThoughTheyAreArchived) {
  const RunId run = context.run->id;
  files().replace(layout::chunk(run, 0, 0), Bytes(1));
  append_to_segment(files(), run, 1, true,
                    {testing::block_at(kChunkTicks - 32), testing::checkpoint_at(kChunkTicks),
                     testing::block_at(kChunkTicks)});
  restart();
  hear_of_saved(kChunkTicks + 32);
  wait();
  EXPECT_TRUE(files().exists(segment_path(run, 1)));
}

TEST_F(ModuleLogTest, AfterAFailedSyncEverythingIsWrittenAgainElsewhere) {
  grow_to(32);
  wait();
  files().syncs_fail = true;
  grow_to(64);
  wait();
  EXPECT_NE(log->error(), "");
  EXPECT_EQ(log->durable(0), 32);

  files().syncs_fail = false;
  grow_to(96);
  wait(3 * kSecond);
  EXPECT_EQ(log->error(), "");
  EXPECT_EQ(log->durable(0), 96);
  EXPECT_EQ(after_power_loss().tails.at(0).end(), 96);
}

TEST_F(ModuleLogTest, AFullDiskLosesNothingAndGathersNoFiles) {
  grow_to(64);
  wait();
  files().full = true;
  grow_to(96);
  wait(10 * kSecond);
  EXPECT_NE(log->error(), "");
  EXPECT_EQ(after_power_loss().tails.at(0).end(), 64);
  EXPECT_EQ(files().sizes().size(), 1);
}

TEST_F(ModuleLogTest, WhatWasRecoveredCountsOnlyOnceItIsSyncedAgain) {
  grow_to(64);
  wait();
  log.emplace(context, recover_log(files(), *context.run));
  EXPECT_EQ(log->durable(0), 0);
  wait();
  EXPECT_EQ(log->durable(0), 64);
  EXPECT_THAT(recover_log(files(), *context.run).segments, ::testing::ElementsAre(1));
}

TEST_F(ModuleLogTest, ASegmentThatCannotBeReadIsNeitherRemovedNorWrittenTo) {
  struct Unreadable final : Files {
    bool exists(const std::string& /*path*/) override { return true; }
    std::vector<std::string> list(const std::string& /*folder*/) override { return {"0000000000"}; }
    Bytes read(const std::string& /*path*/) override { throw DiskError("too many open files"); }
    void append(const std::string& /*path*/, ByteView /*bytes*/) override { FAIL(); }
    void sync(const std::string& /*path*/) override { FAIL(); }
    void replace(const std::string& /*path*/, ByteView /*bytes*/) override { FAIL(); }
    void remove(const std::string& /*path*/) override { FAIL(); }
  } unreadable;
  grow_to(64);
  wait();
  log.emplace(context, recover_log(unreadable, *context.run));
  log->put(0, Tail::at_first_tick(0, 0));
  const std::uint64_t syncs = files().syncs();
  wait();
  EXPECT_EQ(files().syncs(), syncs + 1);
  EXPECT_EQ(recover_log(files(), *context.run).tails.at(0).end(), 64);
}

TEST_F(ModuleLogTest, AWriteOfAReplacedTailDoesNotCountForItsSuccessor) {
  grow_to(64);
  log->poll();
  log->put(0, Tail::at_first_tick(0, 0));
  run_for(20 * kMillisecond, [] {});
  EXPECT_EQ(recover_log(files(), *context.run).tails.at(0).end(), 64);
  EXPECT_TRUE(log->idle());
  EXPECT_EQ(log->durable(0), 0);
}

TEST_F(ModuleLogTest, BlocksBeyondDamageOutliveRestartsUntilTheTailReachesThem) {
  grow_to(320);
  wait();
  damage_block(64);
  for (int restarts = 0; restarts < 2; ++restarts) {
    restart();
    hear_of_saved(320);
    wait();
    log->splice(0);
    ASSERT_EQ(log->tail(0).end(), 64);
  }
  EXPECT_EQ(log->salvaged_blocks(0, 96, {320, testing::block_at(288)->digest}).size(), 7);
  EXPECT_TRUE(log->salvaged_blocks(0, 96, {320, 1}).empty());

  grow_to(96);
  log->splice(0);
  wait();
  EXPECT_EQ(after_power_loss().tails.at(0).end(), 320);
  EXPECT_TRUE(after_power_loss().problems.empty());
}

TEST_F(ModuleLogTest, ACheckpointBeyondDamageCountsOnlyIfTheTicksBeforeItAreArchived) {
  grow_to(64);
  wait();
  grow_to(kChunkTicks + 64);
  log->tail(0).add(testing::checkpoint_at(kChunkTicks));
  wait();
  damage_block(128);
  EXPECT_EQ(after_power_loss().tails.at(0).end(), 128);
  files().replace(layout::chunk(context.run->id, 0, 0), Bytes(1));
  EXPECT_EQ(after_power_loss().tails.at(0).end(), kChunkTicks + 64);
}

TEST_F(ModuleLogTest, ALongRunKeepsAFewSegmentsThatAlwaysHoldTheTail) {
  for (Tick end = 1024; end < 10 * kChunkTicks; end += 1024) {
    grow_to(end);
    if (end % kChunkTicks == 2048) log->tail(0).add(testing::checkpoint_at(end));
    context.progress.saved = end - 1024;
    log->tail(0).prune(context.progress.saved, round_down(context.progress.saved, kChunkTicks));
    wait();
    const Tail recovered = after_power_loss().tails.at(0);
    ASSERT_LE(recovered.base(), log->tail(0).base());
    ASSERT_EQ(recovered.end(), end);
    ASSERT_LE(files().sizes().size(), 3);
  }
}

}  // namespace
}  // namespace myelin
