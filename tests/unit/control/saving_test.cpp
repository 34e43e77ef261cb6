#include "control/saving.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

class SavingTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  // Nodes 0 and 3 share a machine.
  static myelin::Setup crowded() {
    myelin::Setup setup = testing::example_setup();
    setup.nodes[3].machine = 0;
    return setup;
  }
  SavingTest() : LoneNode(crowded()) {
    for (const auto& [module, node] : {std::pair{0, 0}, {0, 1}, {1, 1}, {1, 2}}) synced(module, node, 64);
  }

  msg::CopyReport& synced(ModuleId module, NodeId node, Tick to) {
    msg::CopyReport& copy = copies[node][module] = {{.module = module, .durable = to}};
    for (Tick from = 0; from < to; from += kBlockTicks) {
      const Tick end = std::min(from + kBlockTicks, to);
      copy.blocks.push_back({from, end, module, {.spikes = 10}, MostlyNarrow(end - from, -100)});
    }
    return copy;
  }
  Entry next() {
    FailureDetector detector(context);
    for (const auto& [node, by_module] : copies) {
      msg::Report report;
      for (const auto& [module, copy] : by_module) report.copies.push_back(copy);
      detector.receive(node, report);
    }
    OverrunTracer tracer(*context.run);
    return next_save(context, context.progress, detector, tracer);
  }
  Tick mark() {
    const Entry entry = next();
    return std::holds_alternative<std::monostate>(entry) ? 0 : std::get<entry::Save>(entry).to;
  }

  std::map<NodeId, std::map<ModuleId, msg::CopyReport>> copies;
};

TEST_F(SavingTest, TheMarkIsTheLeastOverModulesOfWhatTwoHoldersHaveSynced) {
  synced(0, 0, 128);
  EXPECT_EQ(mark(), 64);
  EXPECT_EQ(std::get<entry::Save>(next()).activity.spikes, 40);
  synced(1, 2, 32);
  EXPECT_EQ(mark(), 32);
  copies.erase(2);
  EXPECT_EQ(mark(), 0);
}

TEST_F(SavingTest, TheLogGetsTheDigestsAtEachChunksEnd) {
  context.progress.end = 2 * kChunkTicks;
  context.progress.saved = kChunkTicks - kBlockTicks;
  for (auto& [node, by_module] : copies) {
    for (auto& [module, copy] : by_module) synced(module, node, kChunkTicks + kBlockTicks);
  }
  EXPECT_EQ(mark(), kChunkTicks);
}

TEST_F(SavingTest, OnlyHoldersOnDifferentMachinesCount) {
  synced(0, 1, 0);
  synced(0, 2, 64);
  EXPECT_EQ(mark(), 0);
  synced(0, 3, 64);
  context.placement.holders[0].push_back({3});
  EXPECT_EQ(mark(), 0);
  context.placement.holders[0].push_back({2});
  EXPECT_EQ(mark(), 64);
}

// Node 2 stores the blocks of node 0.
class SavingWithAGuestTest : public SavingTest {
 protected:
  SavingWithAGuestTest() {
    context.progress.clock = 1;
    context.start_clock({1, kSecond}, context.now);
    context.placement.holders[0].push_back({.node = 2, .visit = Visit::kStores});
    synced(0, 2, 64);
    for (const NodeId node : {0, 1, 2}) {
      copies[node][0].status.live = node != 2;
      for (BlockSummary& block : copies[node][0].blocks) block.finished = kSecond - node % 2;
    }
  }
};

TEST_F(SavingWithAGuestTest, ATwinThatHasYetToComputeABlockIsAwaitedForAMoment) {
  copies[1][0].blocks.clear();
  EXPECT_EQ(mark(), 0);
  run_for(100 * kMillisecond, [] {});
  EXPECT_EQ(mark(), 64);
  EXPECT_EQ(std::get<entry::Save>(next()).computed_once, 64);
}

TEST_F(SavingWithAGuestTest, ABlockThatIsNotSyncedIsComparedButDoesNotCount) {
  copies[1][0].status.durable = 0;
  const auto save = std::get<entry::Save>(next());
  EXPECT_EQ(save.to, 64);
  EXPECT_EQ(save.computed_once, 0);
  EXPECT_THAT(save.absent, ::testing::ElementsAre(Absence{0, 1}));
  copies[2][0].status.durable = 32;
  EXPECT_EQ(mark(), 32);
  copies[1][0].blocks[0].digest += 1;
  EXPECT_TRUE(std::holds_alternative<entry::Fail>(next()));
}

TEST_F(SavingWithAGuestTest, OneThatPartsCountsForNothing) {
  copies.at(1).erase(0);
  EXPECT_EQ(mark(), 64);
  context.placement.holders[0].back().visit = Visit::kParts;
  EXPECT_EQ(mark(), 0);
}

TEST_F(SavingTest, BlocksBeforeAHoldersFirstCheckpointDoNotCount) {
  copies[2][1].status.base = 32;
  EXPECT_EQ(mark(), 0);
}

TEST_F(SavingTest, CopiesThatDifferStopTheRunAfterTheTicksOnWhichTheyAgree) {
  copies[2][1].blocks[1].digest += 1;
  context.progress.saved = mark();
  EXPECT_EQ(context.progress.saved, 32);
  EXPECT_EQ(std::get<entry::Fail>(next()).cause,
            "the copies of module leg on n1 and n2 differ in ticks 32 to 63");
}

TEST_F(SavingTest, TheLastBlockIsSavedUpToTheEndOfTheRun) {
  context.progress.end = 40;
  EXPECT_EQ(mark(), 32);
  for (const auto& [module, node] : {std::pair{0, 0}, {0, 1}, {1, 1}, {1, 2}}) synced(module, node, 40);
  EXPECT_EQ(mark(), 40);
}

TEST_F(SavingTest, ABacklogOfLateTicksIsSavedInSeveralEntries) {
  // Within one chunk, whose end would also end an entry. Uneven times take more bytes.
  constexpr Tick kBacklog = kChunkTicks;
  MostlyNarrow lateness_us;
  for (Tick tick = 0; tick < kBlockTicks; ++tick) lateness_us.push_back(tick % 2 == 0 ? 50 : 20'000);
  for (const auto& [module, node] : {std::pair{0, 0}, {0, 1}, {1, 1}, {1, 2}}) {
    for (BlockSummary& block : synced(module, node, kBacklog).blocks) block.lateness_us = lateness_us;
  }
  context.progress.saved = mark();
  EXPECT_GT(context.progress.saved, 0);
  EXPECT_LT(context.progress.saved, kBacklog);
  EXPECT_EQ(mark(), kBacklog);
}

TEST_F(SavingTest, ALongSaveHasTheSpikesOfEachBlock) {
  EXPECT_THAT(std::get<entry::Save>(next()).spikes_by_block, ::testing::IsEmpty());
  for (const auto& [module, node] : {std::pair{0, 0}, {0, 1}, {1, 1}, {1, 2}})
    synced(module, node, 96).blocks[1].activity.spikes = 500;
  EXPECT_THAT(std::get<entry::Save>(decode_entry(encode_entry(next()))).spikes_by_block,
              ::testing::ElementsAre(20, 1000, 20));
}

TEST_F(SavingTest, ACopyThatHasNotTimedATickDoesNotHideItsLateness) {
  copies[0][0].blocks[0].lateness_us[3] = 9000;
  copies[1][0].blocks[0].lateness_us[3] = kUntimed;
  const auto save = std::get<entry::Save>(next());
  EXPECT_EQ(save.lateness_us.at(3), 9000);
  EXPECT_EQ(unpack_timings(save.packed_overruns).at(0).ticks[3].lateness_us, 9000);
}

TEST_F(SavingTest, ATickIsAsLateAsTheFirstCopyOfItsLastModule) {
  copies[0][0].blocks[0].lateness_us[3] = 9000;
  copies[0][0].blocks[1].lateness_us[4] = 700;
  copies[1][0].blocks[1].lateness_us[4] = 500;
  const auto save = std::get<entry::Save>(next());
  EXPECT_EQ(save.lateness_us.at(3), -100);
  EXPECT_EQ(save.lateness_us.at(36), 500);
  Timing late{0, 32, std::vector<TickTiming>(kBlockTicks)};
  late.ticks[4].lateness_us = 500;
  EXPECT_THAT(unpack_timings(save.packed_overruns), ::testing::ElementsAre(late));
}

}  // namespace
}  // namespace myelin
