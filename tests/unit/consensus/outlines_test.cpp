#include <gtest/gtest.h>

#include "cluster.h"

namespace myelin::consensus_test {
namespace {

struct Outlined : testing::Test {
  static constexpr std::size_t kEntryBytes = 400'000;
  static constexpr LogIndex kEntries = 30;

  // What the leader has sent, by channel.
  std::map<Channel, std::size_t> commit_with(double fill_chance) {
    cluster.workload = {.patience = 20 * kMillisecond, .entry_every = kNever, .entry_bytes = kEntryBytes};
    cluster.workload.fill_chance = fill_chance;
    cluster.network().wires.per_kilobyte = kMicrosecond;
    cluster.found();
    const NodeId leader = cluster.leader();
    cluster.workload.entry_every = 30 * kMillisecond;
    EXPECT_TRUE(cluster.commits(kEntries));
    EXPECT_EQ(cluster.leader(), leader);
    // Any two disks have them whole.
    cluster.run_for(100 * kMillisecond);
    const StoredLog stored = cluster.stored({(leader + 1) % 3, (leader + 2) % 3});
    EXPECT_GE(end_of(stored), kEntries);
    EXPECT_GT(stored.entries.back().size(), kEntryBytes);
    cluster.history.check_stored(stored);
    return cluster.app(leader).sent_bytes;
  }

  Cluster cluster{1, 3};
};

TEST_F(Outlined, EntriesThatFollowersCanFillInAreNeverSent) {
  auto sent = commit_with(1);
  EXPECT_LT(sent[Channel::kUrgent], kEntryBytes);
  EXPECT_EQ(sent[Channel::kInputLog], 0);
}

TEST_F(Outlined, OthersGoWholeButNotAheadOfHeartbeats) {
  auto sent = commit_with(0);
  EXPECT_LT(sent[Channel::kUrgent], kEntryBytes);
  EXPECT_GT(sent[Channel::kInputLog], 2 * kEntries * kEntryBytes);
}

TEST_F(Outlined, FullFollowersTakeNothingUntilTheyHaveRoom) {
  cluster.found();
  const NodeId leader = cluster.leader();
  cluster.workload.full_chance = 1;
  cluster.run_for(20 * kMillisecond);
  EXPECT_FALSE(cluster.commits(1, kSecond));
  EXPECT_EQ(cluster.leader(), leader);
  cluster.workload.full_chance = 0;
  EXPECT_TRUE(cluster.commits(1000, kSecond / 2));
}

}  // namespace
}  // namespace myelin::consensus_test
