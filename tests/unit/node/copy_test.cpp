#include "node/copy.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

// Node 0's copy of the eye, which gets no frames and so stays in its first block. Its twin is on node 1.
class CopyTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  CopyTest() {
    context.progress = {.phase = Phase::kRunning, .clock = 1};
    context.progress.end = 100'000;
    context.clock.observe({1, 0}, context.now, context.now);
    log.put(0, Tail::at_first_tick(0, 0));
    copy.emplace(context, log, port, 0);
    run_for(50 * kMillisecond, [&] { poll(8); });
    copy->fetch_from(1);
  }

  void poll(Tick paced_limit) {
    copy->poll(paced_limit);
    port.flush();
  }

  std::optional<msg::Fetch> fetch_at(Tick paced_limit) {
    sent.clear();
    run_for(150 * kMillisecond, [&] { poll(paced_limit); });
    if (sent.empty()) return std::nullopt;
    return std::get<msg::Fetch>(sent.back().second);
  }

  ModuleLog log{context, RecoveredLog{}};
  TickPort port{context};
  std::optional<Copy> copy;
};

TEST_F(CopyTest, OneThatKeepsTimeAsksItsTwinForNothing) { EXPECT_FALSE(fetch_at(20)); }

TEST_F(CopyTest, InARunningRunItBuildsAsideAndLoadsAfterLiveTicks) {
  EXPECT_EQ(ranks.at(0), kAside);
  EXPECT_GE(ranks.at(1), kMaxTick);
}

TEST_F(CopyTest, TheOnlyComputingOneBuildsAndLoadsFirst) {
  context.placement.holders[0] = {{0, true}, {1, false}};
  ++context.placement.version;
  copy.reset();
  run_for(50 * kMillisecond, [&] { port.flush(); });
  ranks.clear();
  copy.emplace(context, log, port, 0);
  run_for(50 * kMillisecond, [&] { poll(0); });
  EXPECT_EQ(ranks.at(0), 0);
  EXPECT_EQ(ranks.at(1), 0);
}

TEST_F(CopyTest, ALateOneAsksForBlocksEvenWhileItsSendersAreLateTooButForNoCheckpoint) {
  const msg::Fetch fetch = fetch_at(100).value_or(msg::Fetch{});
  EXPECT_TRUE(fetch.only_if_ahead);
  EXPECT_EQ(fetch.checkpoint, kMaxTick);
}

TEST_F(CopyTest, OneWithMuchToRecomputeAsksForACheckpoint) {
  context.progress.saved = 1024;
  const msg::Fetch fetch = fetch_at(1100).value_or(msg::Fetch{.checkpoint = -1});
  EXPECT_FALSE(fetch.only_if_ahead);
  EXPECT_EQ(fetch.checkpoint, 1024 - 4 * kBlockTicks);
}

// As after a restart: nothing has yet vouched for the tail, so none of it can be archived and pruned.
TEST_F(CopyTest, AFullTailFetchesOnlyUntilItIsConfirmed) {
  context.placement.holders[0] = {{1, true}, {0, false}};
  context.progress.saved = 10 * kChunkTicks;
  Tail& tail = log.tail(0);
  for (Digest from = 0; has_room(tail, context.progress.saved, false); ++from)
    tail.extend(std::make_shared<Block>(Block{.from = tail.end(), .previous = from, .digest = from + 1}));
  EXPECT_EQ(fetch_at(20).value_or(msg::Fetch{}).from, tail.end());

  copy->hear({.compared = {tail.end(), tail.block_at(tail.end() - 1)->digest}});
  EXPECT_FALSE(fetch_at(20));
}

TEST_F(CopyTest, AStandbyFetchesOnUntilItHasACheckpointBehindWhichItCanPrune) {
  context.placement.holders[0] = {{1, true}, {0, false}};
  Tail& tail = log.tail(0);
  for (Digest from = 0; has_room(tail, 0, false); ++from)
    tail.extend(std::make_shared<Block>(Block{.from = tail.end(), .previous = from, .digest = from + 1}));
  const auto checkpoint_at = [&](Tick tick) {
    return std::make_shared<Checkpoint>(Checkpoint{0, tick, tail.block_at(tick - 1)->digest, Bytes(1)});
  };
  Tail prunable = tail;
  prunable.add(checkpoint_at(kChunkTicks));
  EXPECT_FALSE(has_room(prunable, tail.end(), false));

  context.progress.saved = tail.end();
  copy->hear({.compared = {tail.end(), tail.block_at(tail.end() - 1)->digest}});
  EXPECT_EQ(fetch_at(20).value_or(msg::Fetch{}).from, tail.end());
  tail.add(checkpoint_at(tail.end()));
  EXPECT_EQ(fetch_at(20).value_or(msg::Fetch{}).from, tail.end()) << "that one is too new to be its base";
}

TEST_F(CopyTest, AForkComparesInheritedBlocksOnlyAtTheirEnds) {
  myelin::Setup fork = *context.run;
  fork.options.forked_at = 1000;
  RunContext forked(context.host, 0, std::make_shared<Blueprint>(fork));
  log.tail(0).extend(testing::block_at(0));
  Confirmation confirmation(forked, log, 0);
  confirmation.expect({20, 0xbad});  // where a parent in lock-step ended a step
  EXPECT_FALSE(confirmation.wrong());
  confirmation.expect({kBlockTicks, 0xbad});
  EXPECT_TRUE(confirmation.wrong());
}

TEST_F(CopyTest, AHolderOnItsWayOutAsksForOneCheckpointInAChunk) {
  context.placement.holders[0] = {{1, true}, {3, true}, {0, false}};
  EXPECT_EQ(fetch_at(20).value_or(msg::Fetch{}).checkpoint, kMaxTick) << "it may be standing in";
  run_for(3 * kSecond, [&] { poll(20); });
  EXPECT_EQ(fetch_at(20).value_or(msg::Fetch{}).checkpoint, kChunkTicks - 1);
}

TEST_F(CopyTest, AYoungHolderThatOnlyStoresTakesACheckpointOnceTwoChunksHavePassed) {
  context.placement.holders[0] = {{1, true}, {3, true}, {0, false}};
  while (log.tail(0).end() <= 2 * kChunkTicks) log.tail(0).extend(testing::block_at(log.tail(0).end()));
  EXPECT_EQ(fetch_at(20).value_or(msg::Fetch{}).checkpoint, kChunkTicks - 1);
}

TEST_F(CopyTest, AFormerHolderDropsATailThatIsFarAheadOnceOthersHaveSavedWithoutIt) {
  context.placement.holders[0] = {{1, true}, {3, true}};
  while (log.tail(0).end() < kChunkTicks) log.tail(0).extend(testing::block_at(log.tail(0).end()));
  context.progress.saved = 1024;
  poll(20);
  EXPECT_FALSE(copy->spent()) << "it may have the last good copy of the saved state";
  context.progress.saved = 2048;
  poll(20);
  EXPECT_TRUE(copy->spent());
}

TEST_F(CopyTest, ANewHolderAsksForNoCheckpointWhileSavingWaitsButNotForEver) {
  context.progress.saved = 1024;
  EXPECT_EQ(fetch_at(2000).value_or(msg::Fetch{}).checkpoint, kMaxTick);
  run_for(3 * kSecond, [&] { poll(2000); });
  EXPECT_EQ(fetch_at(2000).value_or(msg::Fetch{.checkpoint = -1}).checkpoint, 1024 - 4 * kBlockTicks);
}

}  // namespace
}  // namespace myelin
