// All times here are simulated, so they do not depend on the machine that runs the test.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "cluster.h"
#include "consensus/round_trip.h"

namespace myelin::consensus_test {
namespace {

using Fault = std::function<void(Cluster&, NodeId)>;

struct NamedFault {
  const char* name;
  Fault strike;
};

const auto kFaults = std::to_array<NamedFault>({
    {"power loss", [](Cluster& cluster, NodeId node) { cluster[node].lose_power(); }},
    {"pause", [](Cluster& cluster, NodeId node) { cluster[node].pause(); }},
    {"cut off", [](Cluster& cluster, NodeId node) { cluster.isolate(node); }},
    {"deaf",
     [](Cluster& cluster, NodeId node) {
       for (NodeId other = 0; other < 3; ++other) cluster.network().cut(other, node);
     }},
    {"mute",
     [](Cluster& cluster, NodeId node) {
       for (NodeId other = 0; other < 3; ++other) cluster.network().cut(node, other);
     }},
    {"full disk", [](Cluster& cluster, NodeId node) { cluster[node].files().full = true; }},
    {"slow disk", [](Cluster& cluster, NodeId node) { cluster[node].speed.sync = kSecond; }},
});

// The longest time without a commit in the next `span`.
Nanos longest_stall(Cluster& cluster, Nanos span) {
  Nanos longest = 0;
  for (const Nanos end = cluster.now() + span; cluster.now() < end;) {
    const Nanos since = cluster.now();
    cluster.commits(1, kSecond);
    longest = std::max(longest, cluster.now() - since);
  }
  return longest;
}

void warm_up(Cluster& cluster) {
  cluster.found();
  cluster.run_for(cluster.random().between(50 * kMillisecond, 60 * kMillisecond));
}

// Sorted, over many seeds, at a round trip of 1.2 ms and a patience of 6 ms.
std::vector<Nanos> stalls(const Fault& strike, bool on_leader) {
  std::vector<Nanos> all;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Cluster cluster(seed, 3);
    warm_up(cluster);
    cluster.commits(1);
    const NodeId node = (cluster.leader() + (on_leader ? 0 : 1 + seed % 2)) % 3;
    cluster.after(cluster.random().between(0, kMillisecond), [&] { strike(cluster, node); });
    all.push_back(longest_stall(cluster, 100 * kMillisecond));
  }
  std::ranges::sort(all);
  return all;
}

TEST(TakeOver, FollowsSoonAfterThePatienceRunsOut) {
  for (const auto& [name, strike] : kFaults) {
    const auto all = stalls(strike, true);
    fmt::print("leader, {}: no commit for {:.1f} ms at the median, {:.1f} ms at worst\n", name,
               all[all.size() / 2] / 1e6, all.back() / 1e6);
    EXPECT_LT(all.back(), 15 * kMillisecond) << name;
  }
}

TEST(TakeOver, IsNotNeededWhenAFollowerFails) {
  for (const auto& [name, strike] : kFaults)
    EXPECT_LT(stalls(strike, false).back(), 2 * kMillisecond) << name;
}

TEST(TakeOver, IsNotStartedByAMemberThatComesBack) {
  for (const auto& [name, strike] : kFaults) {
    Cluster cluster(1, 3);
    warm_up(cluster);
    const NodeId leader = cluster.leader();
    const NodeId node = (leader + 1) % 3;
    const auto leadership = cluster.log(leader).leadership();
    const sim::Speed speed = cluster[node].speed;
    strike(cluster, node);
    cluster.run_for(3 * kSecond);

    cluster.network().mend_all();
    cluster[node].speed = speed;
    cluster[node].files().full = false;
    cluster[node].running() ? cluster[node].resume() : cluster.start(node);
    EXPECT_LT(longest_stall(cluster, 3 * kSecond), 5 * kMillisecond) << name;
    EXPECT_EQ(cluster.log(leader).leadership(), leadership) << name;
    EXPECT_TRUE(cluster.healthy()) << name;
    EXPECT_GT(cluster.app(node).applied(), cluster.history.size() - 5) << name;
  }
}

TEST(TakeOver, SettlesOnASlowNetworkWithSlowDisks) {
  Cluster cluster(1, 3);
  cluster.network().wires = {.delay = 40 * kMillisecond, .jitter = 20 * kMillisecond};
  for (NodeId node = 0; node < 3; ++node) cluster[node].speed.sync = 150 * kMillisecond;
  cluster.found();
  ASSERT_TRUE(cluster.commits(1000, 5 * kSecond));
  cluster[cluster.leader()].kill();
  ASSERT_TRUE(cluster.commits(1000, 5 * kSecond));
  EXPECT_TRUE(cluster.commits(9000, 10 * kSecond));
}

TEST(TakeOver, IsOfferedByALeaderThatIsSlowButNeverSilent) {
  Cluster cluster(1, 3);
  warm_up(cluster);
  const NodeId slow = cluster.leader();
  cluster[slow].speed.turn = 3 * kMillisecond;
  cluster.run_for(500 * kMillisecond);
  EXPECT_NE(cluster.leader(), slow);
  EXPECT_TRUE(cluster.healthy());
}

TEST(TakeOver, DoesNotKeepAMemberFromCatchingUpWhereAllAreSlow) {
  Cluster cluster(1, 3);
  cluster.workload = {.patience = 120 * kMillisecond, .snapshot_bytes = 48 << 20, .compact_every = 256};
  cluster.found();
  ASSERT_TRUE(cluster.commits(300));
  cluster.workload.entry_every = kNever;
  const NodeId wiped = (cluster.leader() + 1) % 3;
  cluster[wiped].kill();
  cluster.wipe(wiped);
  for (NodeId node = 0; node < 3; ++node) cluster[node].speed.turn = 40 * kMillisecond;
  cluster.start(wiped);
  EXPECT_TRUE(cluster.becomes_healthy(30 * kSecond));
}

TEST(TakeOver, IsNotStartedByAChangeOfPatience) {
  Cluster cluster(1, 3);
  cluster.workload = {.patience = 200 * kMillisecond, .entry_every = kNever};
  warm_up(cluster);
  const auto leadership = cluster.log(0).leadership();
  for (int change = 0; change < 50; ++change) {
    cluster.workload.patience = (change % 2 == 0 ? 6 : 200) * kMillisecond;
    cluster[change % 3].wake();
    cluster.run_for(cluster.random().between(0, 300 * kMillisecond));
  }
  EXPECT_NE(leadership, 0);
  EXPECT_EQ(cluster.log(0).leadership(), leadership);
}

TEST(TakeOver, IsNotStartedByAStallOfAllMembers) {
  Cluster cluster(1, 3);
  warm_up(cluster);
  const auto leadership = cluster.log(0).leadership();
  for (int stall = 0; stall < 50; ++stall) {
    for (NodeId node = 0; node < 3; ++node) cluster[node].pause();
    cluster.run_for(cluster.random().between(12 * kMillisecond, 40 * kMillisecond));
    for (NodeId node = 0; node < 3; ++node) cluster[node].resume();
    cluster.run_for(100 * kMillisecond);
  }
  EXPECT_NE(leadership, 0);
  EXPECT_EQ(cluster.log(0).leadership(), leadership);
}

TEST(TakeOver, IsNotNeededForAnEntryThatBothFollowersHave) {
  Cluster cluster(1, 3);
  cluster.workload = {.patience = 200 * kMillisecond, .entry_every = kNever};
  warm_up(cluster);
  const LogIndex entries = cluster.history.size();
  cluster.workload.entry_every = kSecond;
  cluster[0].wake();
  cluster.run_for(cluster[0].speed.sync / 4);
  cluster[0].pause();
  cluster.run_for(10 * kMillisecond);
  EXPECT_EQ(cluster.history.size(), entries + 1);
}

TEST(TakeOver, ByAChosenSuccessorWaitsForNoTurn) {
  Cluster cluster(1, 3);
  cluster.workload.patience = 60 * kMillisecond;
  warm_up(cluster);
  cluster.log(0).hand_over(2);
  cluster[0].wake();
  EXPECT_LT(longest_stall(cluster, 100 * kMillisecond), 6 * kMillisecond);
  EXPECT_EQ(cluster.leader(), 2);
}

TEST(TakeOver, CommitsItsFirstEntryAfterOneSync) {
  constexpr Nanos kSync = 20 * kMillisecond;  // each takes up to half as long again
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Cluster cluster(seed, 3);
    cluster.workload.entry_every = kNever;
    warm_up(cluster);
    for (NodeId node = 0; node < 3; ++node) cluster[node].speed.sync = kSync;
    cluster.log(0).hand_over(1);
    cluster.workload.entry_every = kSecond;
    cluster[0].wake();
    EXPECT_TRUE(cluster.commits(1, kSync * 3 / 2 + 4 * kMillisecond)) << seed;
  }
}

TEST(RoundTrip, IsNotLengthenedByAFewStallsButByASlowerNetwork) {
  consensus::RoundTrip round_trip;
  Nanos now = 0;
  const auto observe = [&](int times, Nanos sample) {
    for (; times > 0; --times) {
      now += sample + 1;
      round_trip.observe(now - sample, now);
    }
    return round_trip.get();
  };
  observe(20, 3 * kMillisecond);
  EXPECT_EQ(observe(4, 20 * kMillisecond), 3 * kMillisecond);
  EXPECT_GT(observe(6, 20 * kMillisecond), 19 * kMillisecond);
}

TEST(Messages, AnEntryCostsOneEachWayForEachFollower) {
  Cluster cluster(1, 3);
  warm_up(cluster);
  const auto before = cluster.network().messages();
  ASSERT_TRUE(cluster.commits(2000));
  EXPECT_LE(cluster.network().messages() - before, 4 * 2000 + 10);
}

TEST(Hold, NobodyAppliesWhatTheAwaitedMemberLacksThoughItLedAndIsReplaced) {
  Cluster cluster(1, 4);
  warm_up(cluster);
  const NodeId lone = cluster.leader();
  const std::array others{NodeId((lone + 1) % 3), NodeId((lone + 2) % 3)};
  for (const NodeId node : {0, 1, 2}) cluster.log(node).await(lone);
  ASSERT_TRUE(cluster.commits(100));
  cluster[lone].lose_power();
  cluster.run_for(kSecond);
  const LogIndex applied = cluster.history.size();
  EXPECT_LE(applied, cluster.stored({lone}).logs[0]->end());

  const NodeId leader = cluster.log(others[0]).leader();
  ASSERT_GT(cluster.log(leader).held_back(), 0);
  cluster.isolate(3);
  for (const NodeId node : others) cluster.log(node).await(3);
  ASSERT_TRUE(cluster.log(leader).replace_member(lone, 3));
  cluster.run_for(kSecond);
  EXPECT_EQ(cluster.history.size(), applied);
  cluster.rejoin(3);
  EXPECT_TRUE(cluster.commits(2000));
}

TEST(Hold, ItOutlastsARestartOfTheLeaderOrAFollower) {
  for (const int offset : {0, 1}) {
    Cluster cluster(1, 3);
    warm_up(cluster);
    const auto restarted = static_cast<NodeId>((cluster.leader() + offset) % 3);
    const auto lone = static_cast<NodeId>((cluster.leader() + 2) % 3);
    for (const NodeId node : {0, 1, 2}) cluster.log(node).await(lone);
    ASSERT_TRUE(cluster.commits(100));
    cluster[lone].speed.sync = 2 * kSecond;
    cluster.run_for(200 * kMillisecond);
    const LogIndex applied = cluster.history.size();
    ASSERT_GT(cluster.log(cluster.leader()).held_back(), 0);

    cluster[restarted].lose_power();
    cluster.start(restarted);
    cluster.log(restarted).await(lone);
    cluster.run_for(kSecond);
    EXPECT_EQ(cluster.history.size(), applied);
    cluster[lone].speed = cluster[restarted].speed;
    EXPECT_TRUE(cluster.commits(2000));
  }
}

}  // namespace
}  // namespace myelin::consensus_test
