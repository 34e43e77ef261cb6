#include "sim/world/world.h"

#include <gtest/gtest.h>

namespace myelin::sim {
namespace {

// Sends rising numbers to node 0 every millisecond, unless it is node 0, and keeps what it hears.
struct Counter final : Actor {
  Counter(Host& to_use, bool is_sender) : host(to_use), sends(is_sender) {}
  void receive(Peer from, ByteView message) override {
    heard.push_back(message[0] | message[1] << 8);
    last_sender = from;
  }
  void disconnected(Peer /*peer*/) override { ++disconnections; }
  Nanos poll() override {
    if (!sends) return kNever;
    if (host.now() >= due) {
      const Bytes number{static_cast<std::uint8_t>(sent), static_cast<std::uint8_t>(sent >> 8)};
      datagrams ? host.tick_host()->send(0, number) : host.send(0, Channel::kUrgent, number);
      ++sent;
      due = host.now() + kMillisecond;
    }
    return due;
  }

  Host& host;
  bool sends;
  bool datagrams = false;
  Nanos due = 0;
  int sent = 0;
  int disconnections = 0;
  Peer last_sender = 0;
  std::vector<int> heard;
};

Counter& start(Machine& machine) {
  machine.start([&](Host& host) { return std::make_unique<Counter>(host, machine.id() != 0); });
  return static_cast<Counter&>(*machine.actor());
}

TEST(World, AMachineCountsTheTimeThatItsHostTakes) {
  World world(1, 1);
  start(world[0]);
  world.run_for(kSecond);
  const MachineTimes calm = world[0].machine_times();
  world[0].speed.stolen = 0.25;
  world.run_for(kSecond);
  EXPECT_EQ(calm.stolen, 0);
  EXPECT_EQ((world[0].machine_times() - calm).stolen, kSecond * calm.cores / 4);
}

TEST(World, KeepsOrderThroughResetsAndRepeatsItself) {
  const auto trace_of = [](std::uint64_t seed) {
    World world(seed, 2);
    world.network().wires = {.jitter = 5 * kMillisecond, .reset_chance = 0.01, .stall_chance = 0.001};
    const Counter& receiver = start(world[0]);
    const Counter& sender = start(world[1]);
    world.run_for(2 * kSecond);
    EXPECT_EQ(std::ranges::adjacent_find(receiver.heard, std::greater_equal()), receiver.heard.end());
    EXPECT_GT(receiver.heard.size(), 500U);
    EXPECT_GT(sender.disconnections, 0);
    return world.trace();
  };
  EXPECT_EQ(trace_of(1), trace_of(1));
  EXPECT_NE(trace_of(1), trace_of(2));
}

TEST(World, LosesAndReordersDatagramsButRepeatsNone) {
  World world(1, 2);
  world.network().wires = {.jitter = 5 * kMillisecond, .datagram_loss_chance = 0.1};
  const Counter& receiver = start(world[0]);
  Counter& sender = start(world[1]);
  sender.datagrams = true;
  world.run_for(2 * kSecond);
  EXPECT_FALSE(std::ranges::is_sorted(receiver.heard));
  EXPECT_EQ(std::set(receiver.heard.begin(), receiver.heard.end()).size(), receiver.heard.size());
  EXPECT_NEAR(receiver.heard.size(), 0.9 * sender.sent, 60);
  EXPECT_EQ(sender.disconnections, 0);
}

TEST(World, ShortCutsAndPausesOnlyDelay) {
  World world(1, 2);
  world.network().wires.buffer = 10;
  const Counter& receiver = start(world[0]);
  start(world[1]);
  world.network().cut(1, 0);
  world.run_for(100 * kMillisecond);
  world.network().mend(1, 0);
  world[0].pause();
  world.run_for(100 * kMillisecond);
  EXPECT_TRUE(receiver.heard.empty());
  EXPECT_GT(world[1].backlog(0, Channel::kUrgent), 300U);
  world[0].resume();
  world.run_for(100 * kMillisecond);
  EXPECT_GT(receiver.heard.size(), 290U);
  EXPECT_EQ(receiver.heard.back() + 1U, receiver.heard.size());
}

TEST(World, AClientGetsANewNumberForEachConnection) {
  World world(1, 1);
  const Counter& node = start(world[0]);
  Machine& client = world.add_client();
  start(client);
  world.run_for(10 * kMillisecond);
  const Peer first = node.last_sender;
  client.kill();
  start(client);
  world.run_for(10 * kMillisecond);
  EXPECT_TRUE(is_client(first));
  EXPECT_GT(node.last_sender, first);
  EXPECT_EQ(node.disconnections, 1);
}

TEST(World, PowerLossKeepsSyncedBytesAndMayLoseTheRest) {
  const Bytes synced(100, 1);
  std::set<Bytes> outcomes;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    World world(seed, 1);
    start(world[0]);
    world[0].strike_mid_write(3, [&] { world[0].lose_power(); });
    const auto write_twice = [&](Files& files) {
      for (int round = 0; round < 2; ++round) {
        files.append("log/a", synced);
        files.sync("log/a");
      }
    };
    world[0].disk(DiskLane::kModuleLog, write_twice, [] { FAIL(); });
    world.run_for(kSecond);
    const Bytes left = world[0].files().read("log/a");
    ASSERT_TRUE(left.size() >= synced.size() && std::equal(synced.begin(), synced.end(), left.begin()));
    outcomes.insert(left);
  }
  EXPECT_TRUE(outcomes.contains(synced));
  EXPECT_TRUE(outcomes.contains(Bytes(200, 1)));
  EXPECT_GT(outcomes.size(), 20U);
}

TEST(World, ARetriedSyncDoesNotSaveWhatAFailedOneCovered) {
  Timeline timeline(1);
  Disk disk(timeline);
  disk.append("a", Bytes{1, 2});
  disk.syncs_fail = true;
  EXPECT_THROW(disk.sync("a"), DiskError);
  disk.syncs_fail = false;
  disk.append("a", Bytes{3});
  disk.sync("a");
  EXPECT_EQ(disk.read("a"), (Bytes{1, 2, 3}));
  EXPECT_EQ(disk.durable().read("a"), (Bytes{0, 0, 3}));
}

}  // namespace
}  // namespace myelin::sim
