// A dense connectome, whose long links go through relays. Simulated time is the same in every run, so it can
// be a pass mark.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "engine/engine.h"
#include "model/load.h"
#include "sim/growth/brains.h"

namespace myelin::sim {
namespace {

struct Routing {
  bool relayed = false;
  bool one_sided = false;
};

constexpr ModuleId kDenseModules = 60;
constexpr NodeId kDenseHolders = 60;

// All to all, with delays of 2 to 20 ms, on two sides of nodes and beside some spares.
std::shared_ptr<const Setup> dense_setup(Routing routing, Nanos random_moves) {
  Random random(1);
  std::string text;
  for (ModuleId source = 0; source < kDenseModules; ++source) {
    text += module_text(source);
    for (ModuleId target = 0; target < kDenseModules; ++target) {
      text += fmt::format(
          "[[projection]]\nfrom = 'm{}'\nto = 'm{}'\nconnect = 'one_to_one'\nweight = 0.1\ndelay = {}\n",
          source, target, random.between(2, 20));
    }
  }
  Setup setup{.id = 1, .numerics = kNumericsVersion, .model = parse_model(text)};
  setup.options = {.end = 100'000, .random_moves = random_moves};
  for (NodeId node = 0; node < kDenseHolders + 9; ++node)
    setup.nodes.push_back({.name = fmt::format("n{}", node), .threads = 3, .machine = node});
  for (ModuleId module = 0; module < kDenseModules; ++module)
    setup.plan.homes.push_back({module / 2 * 2, module / 2 * 2 + 1});
  setup.plan.work.assign(kDenseModules, 0.1);
  setup.plan.bytes.assign(kDenseModules, 3e6);
  setup.plan.members = {kDenseHolders, kDenseHolders + 1, kDenseHolders + 2};
  setup.plan.departures = 1;
  setup.plan.crowded = true;
  setup.plan.relayed = routing.relayed;
  setup.plan.one_sided = routing.one_sided;
  return std::make_shared<Setup>(std::move(setup));
}

class DenseBrain : public Brains {
 public:
  explicit DenseBrain(Routing routing, Nanos random_moves = 0)
      : Brains(dense_setup(routing, random_moves), {.compute = 100 * kMicrosecond, .compute_threads = 3}) {
    world.network().wires.delay = kMillisecond;
    world.network().wires.datagram_bytes = 32 << 10;
    client().commands().open(true);
    EXPECT_TRUE(world.run_until([&] { return saved() > 100; }, 2 * kSecond));
  }

  // A tick's, to and from a holder.
  struct Messages {
    double mean = 0;
    double most = 0;
  };
  Messages messages_in(Tick ticks) {
    std::ranges::fill(traffic, Traffic());
    world.run_for(ticks * kTickLength);
    Messages messages;
    for (NodeId node = 0; node < kDenseHolders; ++node) {
      const double own = static_cast<double>(traffic[node].messages) / static_cast<double>(ticks);
      messages = {messages.mean + own / kDenseHolders, std::max(messages.most, own)};
    }
    return messages;
  }

  // Of all ticks that have begun by now.
  std::int64_t late_ticks() {
    const Tick begun = saved() + unsaved_ticks();
    EXPECT_TRUE(world.run_until([&] { return saved() >= begun; }, 2 * kSecond));
    return view().progress().totals.overrun_ticks;
  }
};

TEST(DenseConnectome, RelaysAndSidesEachSaveMessagesAndNoTickIsLate) {
  std::vector<double> means;
  for (const Routing routing : {Routing{}, {true, false}, {true, true}}) {
    DenseBrain run(routing);
    const DenseBrain::Messages messages = run.messages_in(192);
    fmt::print("{:.1f} messages a tick, and at most {:.1f}\n", messages.mean, messages.most);
    EXPECT_LT(messages.most, 2 * messages.mean);
    EXPECT_EQ(run.late_ticks(), 0);
    means.push_back(messages.mean);
  }
  EXPECT_LT(means[1], 0.7 * means[0]);
  EXPECT_LT(means[2], 0.4 * means[0]);
}

// Every holder relays.
class FailingRelays : public ::testing::TestWithParam<bool> {
 protected:
  DenseBrain run{{.relayed = true, .one_sided = GetParam()}};
};

TEST_P(FailingRelays, APauseOnEitherSideMakesNoTickLateAndTheMessagesFallAgain) {
  const double usual = run.messages_in(96).mean;
  for (const NodeId node : {6, 21}) {
    run.world[node].pause();
    run.world.run_for(60 * kMillisecond);
    run.world[node].resume();
    run.world.run_for(150 * kMillisecond);
  }
  for (const Nanos end = run.world.now() + 2 * kSecond; run.messages_in(96).mean >= 1.1 * usual;)
    ASSERT_LT(run.world.now(), end);
  EXPECT_EQ(run.late_ticks(), 0);
}

TEST_P(FailingRelays, SlowOnesOnBothSidesMakeNoTickLate) {
  for (const auto& [node, slowdown] : {std::pair(6, 12), {21, 12}, {32, 40}, {45, 40}}) {
    run.world[node].speed.slowdown = slowdown;
    run.world.run_for(100 * kMillisecond);
  }
  EXPECT_EQ(run.late_ticks(), 0);
}

TEST_P(FailingRelays, TheLossOfTwoOnDifferentSidesMakesNoTickLate) {
  for (const NodeId node : {6, 21}) run.world[node].lose_power();
  run.world.run_for(400 * kMillisecond);
  EXPECT_EQ(run.late_ticks(), 0);
}

constexpr std::array<NodeId, 6> kTenth{6, 13, 21, 32, 45, 58};

TEST_P(FailingRelays, TheLossOfATenthAtOnceMakesNoTickLate) {
  for (const NodeId node : kTenth) run.world[node].lose_power();
  run.world.run_for(400 * kMillisecond);
  EXPECT_EQ(run.late_ticks(), 0);
}

TEST_P(FailingRelays, APauseOfATenthAtOnceMakesNoTickLate) {
  for (const NodeId node : kTenth) run.world[node].pause();
  run.world.run_for(100 * kMillisecond);
  for (const NodeId node : kTenth) run.world[node].resume();
  run.world.run_for(100 * kMillisecond);
  EXPECT_EQ(run.late_ticks(), 0);
}

TEST_P(FailingRelays, LostPacketsMakeNoTickLate) {
  run.world.network().wires.datagram_loss_chance = 0.001;
  fmt::print("{:.1f} messages a tick\n", run.messages_in(400).mean);
  EXPECT_EQ(run.late_ticks(), 0);
}

INSTANTIATE_TEST_SUITE_P(OneSided, FailingRelays, ::testing::Bool());

TEST(DenseConnectome, CopiesThatMoveMakeNoTickLate) {
  for (const bool one_sided : {false, true}) {
    DenseBrain run({.relayed = true, .one_sided = one_sided}, 100 * kMillisecond);
    fmt::print("{:.1f} messages a tick\n", run.messages_in(1200).mean);
    const auto has_moved = [&](ModuleId module) {
      const Placement& placement = run.view().placement();
      return Homes{placement.computer(module, 0), placement.computer(module, 1)} !=
             run.setup->plan.homes[module];
    };
    EXPECT_GE(std::ranges::count_if(std::views::iota(ModuleId{0}, kDenseModules), has_moved), 3);
    EXPECT_EQ(run.late_ticks(), 0);
  }
}

}  // namespace
}  // namespace myelin::sim
