// Many nodes of a large run fail at once.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "control/reports/relay_tree.h"
#include "engine/engine.h"
#include "model/load.h"
#include "node/node.h"
#include "sim/growth/brains.h"

namespace myelin::sim {
namespace {

constexpr NodeId kManyNodes = 120;
constexpr ModuleId kRingModules = 50;
constexpr Nanos kGoal = 2 * kSecond;

// A ring of modules, each on two mirror nodes, beside some spares.
std::shared_ptr<const Setup> ring_setup(bool paced) {
  std::string text;
  for (ModuleId module = 0; module < kRingModules; ++module) {
    text += module_text(module) +
            fmt::format(
                "[[projection]]\nfrom = 'm{}'\nto = 'm{}'\nconnect = 'one_to_one'\nweight = 0.1\n"
                "delay = 20\n",
                module, (module + 1) % kRingModules);
  }
  Setup setup{.id = 1, .numerics = kNumericsVersion, .model = parse_model(text)};
  setup.options = {.end = 100'000, .paced = paced, .quiet_reserves_from = 0};
  for (NodeId node = 0; node < kManyNodes; ++node)
    setup.nodes.push_back({.name = fmt::format("n{}", node), .threads = 2, .machine = node});
  for (ModuleId module = 0; module < kRingModules; ++module)
    setup.plan.homes.push_back({2 * module, 2 * module + 1});
  setup.plan.work.assign(kRingModules, 0.1);
  setup.plan.bytes.assign(kRingModules, 3e6);
  setup.plan.members = {kManyNodes - 3, kManyNodes - 2, kManyNodes - 1};
  return std::make_shared<Setup>(std::move(setup));
}

class LargeRun : public Brains {
 public:
  explicit LargeRun(bool paced, std::uint64_t seed = 1)
      : Brains(ring_setup(paced), {.compute = 250 * kMicrosecond, .compute_threads = 2}, seed) {
    client().commands().open(true);
    view().survey(true);
    EXPECT_TRUE(world.run_until([&] { return saved() > 1000; }, 5 * kSecond));
    EXPECT_EQ(view().placement().reserves.size(), kRingModules);
  }

  void restart(NodeId node) {
    NodeIdentity identity{.id = node};
    for (const NodeSpec& spec : setup->nodes) identity.names.push_back(spec.name);
    world[node].start([&](Host& host) { return Node::open(host, identity); });
  }

  // From the loss of those machines until ticks are saved that none of them had. No other may count as
  // failed.
  Nanos pause_without(const std::set<NodeId>& lost, Nanos limit = 5 * kSecond) {
    const Nanos began = world.now();
    const Tick unseen = saved() + 2 * kLongestReach;
    for (const NodeId node : lost) world[node].lose_power();
    std::set<NodeId> blamed;
    const auto goes_on = [&] {
      for (NodeId node = 0; const NodeHealth& health : view().health()) {
        if (!lost.contains(node++) && !health.trouble.empty()) blamed.insert(node - 1);
      }
      return saved() > unseen;
    };
    EXPECT_TRUE(world.run_until(goes_on, limit));
    EXPECT_EQ(blamed, std::set<NodeId>());
    fmt::print("saving again after {} ms\n", (world.now() - began) / kMillisecond);
    return world.now() - began;
  }
};

// Paced or not.
class ManyLost : public ::testing::TestWithParam<bool> {};

TEST_P(ManyLost, ATenthWithAPairAndALineOfRelaysIsMadeGoodAfterOneTimeOut) {
  for (const bool with_leader : {false, true}) {
    LargeRun run(GetParam(), with_leader ? 2 : 1);
    const RelayTree tree(*run.setup);
    const NodeId deepest = std::ranges::max(std::views::iota(NodeId{0}, kManyNodes), {},
                                            [&](NodeId node) { return tree.depth(node); });
    std::set<NodeId> lost{40, 41};
    tree.relay_of(deepest, [&](NodeId above) {
      lost.insert(above);
      return false;
    });
    if (with_leader) lost.insert(run.view().leader());
    while (lost.size() < kManyNodes / 10) {
      const NodeId node = run.world.random().below(2 * kRingModules);
      if (!lost.contains(node ^ 1U) && node != run.view().placement().reserve(20)) lost.insert(node);
    }
    ASSERT_FALSE(lost.contains(run.view().placement().reserve(20)));
    EXPECT_LT(run.pause_without(lost), kGoal);
  }
}

TEST_P(ManyLost, AReserveThatLosesItsPowerWithBothHoldersGoesOnFromItsDisk) {
  LargeRun run(GetParam());
  const NodeId reserve = run.view().placement().reserve(20);
  const Tick unseen = run.saved() + 2 * kLongestReach;
  for (const NodeId node : {NodeId{40}, NodeId{41}, reserve}) run.world[node].lose_power();
  run.world.run_for(1500 * kMillisecond);
  ASSERT_LT(run.saved(), unseen);
  run.restart(reserve);
  EXPECT_TRUE(run.world.run_until([&] { return run.saved() > unseen; }, 2 * kGoal));
}

TEST_P(ManyLost, AfterAnOutageThatAPairDoesNotOutlastTheRunGoesOnFromTheThirdDisk) {
  LargeRun run(GetParam());
  const Tick unseen = run.saved() + 2 * kLongestReach;
  for (NodeId node = 0; node < kManyNodes; ++node) run.world[node].lose_power();
  run.world.run_for(kSecond);
  for (NodeId node = 0; node < kManyNodes; ++node) {
    if (node / 2 != 20) run.restart(node);
  }
  run.client().commands().resume({run.view().progress().clock, run.setup->options.end});
  EXPECT_TRUE(run.world.run_until([&] { return run.saved() > unseen; }, 10 * kSecond));
}

INSTANTIATE_TEST_SUITE_P(Paced, ManyLost, ::testing::Bool());

TEST(ManyStalled, WhileOthersComeBackFromStallsATenthGetsLongerToAnswer) {
  LargeRun run(true);
  const auto any_silent = [&] {
    return std::ranges::count(run.view().health(), "silent", &NodeHealth::trouble) > 0;
  };
  for (NodeId node = 0; node < 2 * kRingModules; node += 6) run.world[node].pause();
  run.world.run_for(500 * kMillisecond);
  for (NodeId node = 0; node < 24; node += 6) run.world[node].resume();
  EXPECT_FALSE(run.world.run_until(any_silent, kSecond));
}

// Two outages once made every node name 128 blocks to all members, which kept real ones from electing a
// leader.
TEST(NoLeader, MembersAreSparedHoweverOftenTheyLoseEachOther) {
  LargeRun run(true);
  const std::vector<NodeId>& members = run.setup->plan.members;
  for (NodeId node = 0; node < 2 * kRingModules; ++node) run.world[node].speed.compute = 1200 * kMicrosecond;
  // For a second, to and from a member.
  const auto expect_at_most = [&](std::int64_t messages, std::int64_t megabytes) {
    constexpr std::int64_t kSharesOfASecond = 2;
    std::ranges::fill(run.traffic, Traffic());
    run.world.run_for(kSecond / kSharesOfASecond);
    const Traffic& traffic = run.traffic[members[0]];
    fmt::print("{} messages and {} bytes a second\n", traffic.steering * kSharesOfASecond,
               traffic.steering_bytes * kSharesOfASecond);
    EXPECT_LE(traffic.steering * kSharesOfASecond, messages);
    EXPECT_LE(traffic.steering_bytes * kSharesOfASecond, megabytes * 1'000'000);
  };
  for (int outage = 0; outage < 3; ++outage) {
    for (const NodeId from : members) {
      for (const NodeId to : members) {
        if (from != to) run.world.network().cut(from, to);
      }
    }
    run.world.run_for(3 * kSecond / 2);
    expect_at_most(1500, 8);
    // Each leader lasts for one move of the saved mark.
    const Progress& progress = *static_cast<Node*>(run.world[0].actor())->progress();
    const Tick saved = progress.saved;
    run.world.network().mend_all();
    ASSERT_TRUE(run.world.run_until([&] { return progress.saved > saved; }, 5 * kSecond));
  }
  expect_at_most(6000, 40);
  EXPECT_TRUE(run.world.run_until([&] { return run.saved() > 5000; }, 5 * kSecond));
}

}  // namespace
}  // namespace myelin::sim
