// Ten brains on 200 machines, against one on 20.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "control/reports/relay_tree.h"
#include "engine/engine.h"
#include "model/load.h"
#include "sim/growth/brains.h"

namespace myelin::sim {
namespace {

class StartedBrains : public Brains {
 public:
  explicit StartedBrains(std::uint32_t brains, std::uint32_t fan_out = RunOptions().fan_out)
      : StartedBrains(brains_setup(brains, 20, fan_out),
                      {.compute = 20 * kMicrosecond, .compute_threads = 3}) {}

  StartedBrains(Setup planned, const Speed& speed)
      : Brains(std::make_shared<Setup>(std::move(planned)), speed) {
    client().commands().open(true);
    EXPECT_TRUE(world.run_until([&] { return saved() > 0; }, kSecond));
  }

  // The most that any node has in half a second.
  Traffic busiest() {
    constexpr Tick kTicks = 512;
    std::ranges::fill(traffic, Traffic());
    Tick unsaved = 0;
    for (Tick tick = 0; tick < kTicks; ++tick) {
      world.run_for(kTickLength);
      unsaved = std::max(unsaved, unsaved_ticks());
    }
    Traffic most;
    for (const auto figure :
         {&Traffic::messages, &Traffic::bytes, &Traffic::steering, &Traffic::steering_bytes})
      most.*figure = std::ranges::max(traffic, {}, figure).*figure;
    EXPECT_LT(unsaved, 100);
    EXPECT_EQ(view().progress().totals.overrun_ticks, 0);
    return most;
  }
};

TEST(Growth, TheBusiestNodeOfTenBrainsHasUnderTwiceTheMessagesOfOne) {
  const Traffic one = StartedBrains(1).busiest();
  const Traffic ten = StartedBrains(10).busiest();
  EXPECT_LT(ten.messages, 2 * one.messages);
  EXPECT_LT(ten.steering, 2 * one.steering);
  EXPECT_LT(ten.steering_bytes, 5 * one.steering_bytes);
}

TEST(Growth, WithoutRelaysTheLeadersMessagesGrowWithTheCluster) {
  EXPECT_GT(StartedBrains(3, UINT32_MAX).busiest().steering,
            2 * StartedBrains(1, UINT32_MAX).busiest().steering);
}

// Each Save then lists every tick of every module.
TEST(Growth, TheInputLogOfARunThatStaysLateIsCutIntoSmallChunks) {
  constexpr std::size_t kLargestFile = 6 << 20;
  constexpr NodeId kNodes = 8;
  std::string model;
  for (ModuleId module = 0; module < 200; ++module) model += module_text(module);
  myelin::Setup setup{.id = 1, .numerics = kNumericsVersion, .model = parse_model(model)};
  setup.options = {.end = 16'000, .copies = 1};
  for (NodeId node = 0; node < kNodes; ++node)
    setup.nodes.push_back({.name = fmt::format("n{}", node), .threads = 1, .machine = node});
  for (ModuleId module = 0; module < setup.model.part_count(); ++module)
    setup.plan.homes.push_back({module % kNodes, (module + 1) % kNodes});
  setup.plan.work.assign(setup.model.part_count(), 0.05);
  setup.plan.members = {0, 1, 2};

  StartedBrains late(std::move(setup), {.compute = 600 * kMicrosecond, .compute_threads = 1});
  std::size_t largest = 0;
  for (int look = 0; look < 1600 && !late.view().progress().over(); ++look) {
    late.world.run_for(100 * kMillisecond);
    for (const auto& [path, bytes] : late.world[0].files().sizes()) {
      if (path.find("input") != std::string::npos) largest = std::max(largest, bytes);
    }
  }
  ASSERT_EQ(late.saved(), 16'000);
  EXPECT_GT(late.view().progress().totals.overrun_ticks, 15'900);
  EXPECT_GT(largest, kLargestFile / 2);
  EXPECT_LT(largest, kLargestFile);
}

myelin::Setup many_idle_nodes() {
  myelin::Setup setup{.id = 1, .numerics = kNumericsVersion, .model = parse_model(module_text(0))};
  setup.options = {.end = 100'000};
  for (NodeId node = 0; node < 100; ++node)
    setup.nodes.push_back({.name = fmt::format("n{}", node), .threads = 1, .machine = node});
  setup.plan = {.homes = {{3, 4}}, .work = {0.05}, .members = {0, 1, 2}};
  return setup;
}

TEST(Growth, NodesOfALargeRunStayWithTheirRelaysWhileItHasNoLeader) {
  StartedBrains brains(many_idle_nodes(), {.compute = 20 * kMicrosecond});
  const std::vector<NodeId> members = brains.view().members();
  std::set<NodeId> reporting;
  brains.world.network().on_send = [&](NodeId from, NodeId to, ByteView bytes) {
    if (to == members[0] && std::holds_alternative<msg::Reports>(decode_envelope(bytes).message))
      reporting.insert(from);
  };
  for (const NodeId member : members) brains.world[member].pause();
  brains.world.run_for(600 * kMillisecond);
  EXPECT_LT(reporting.size(), 10);
  for (const NodeId member : members) brains.world[member].resume();
  EXPECT_TRUE(brains.world.run_until([&] { return brains.unsaved_ticks() < 200; }, 2 * kSecond));
}

TEST(Growth, ManyNodesOfALargeRunGetLongerToAnswerThanOne) {
  StartedBrains brains(many_idle_nodes(), {.compute = 20 * kMicrosecond});
  brains.view().survey(true);
  const auto any_silent = [&] {
    return std::ranges::count(brains.view().health(), "silent", &NodeHealth::trouble) > 0;
  };
  std::vector<NodeId> stalled;
  for (NodeId node = 20; node < 100; node += 4) stalled.push_back(node);
  for (const NodeId node : stalled) brains.world[node].pause();
  EXPECT_FALSE(brains.world.run_until(any_silent, 1200 * kMillisecond));
  for (const NodeId node : stalled) brains.world[node].resume();
  EXPECT_FALSE(brains.world.run_until(any_silent, kSecond));

  const RelayTree tree(*brains.setup);
  brains.world[tree.relay_of(99, [&](NodeId above) { return tree.depth(above) == 0; })].lose_power();
  brains.world.run_for(kSecond);
  EXPECT_EQ(std::ranges::count(brains.view().health(), "silent", &NodeHealth::trouble), 1);
}

class FailedRelay : public ::testing::TestWithParam<void (Machine::*)()> {};

TEST_P(FailedRelay, IsTheOnlyNodeThatLooksDownAndSavingGoesOn) {
  StartedBrains brains(2, 2);
  brains.view().survey(true);
  const RelayTree tree(*brains.setup);
  const NodeId top = tree.relay_of(39, [&](NodeId above) { return tree.depth(above) == 0; });
  ASSERT_GE(tree.depth(39), 3);
  (brains.world[top].*GetParam())();
  for (Nanos time = 0; time < 2 * kSecond; time += 10 * kMillisecond) {
    brains.world.run_for(10 * kMillisecond);
    for (NodeId node = 0; const NodeHealth& health : brains.view().health())
      ASSERT_TRUE(node++ == top || (health.up && health.trouble.empty())) << node - 1 << health.trouble;
  }
  EXPECT_EQ(brains.view().health()[top].trouble, "silent");
  EXPECT_LT(brains.unsaved_ticks(), 200);
}

std::string fault_name(const ::testing::TestParamInfo<void (Machine::*)()>& fault) {
  constexpr std::array kNames{"Killed", "SwitchedOff", "Paused"};
  return kNames.at(fault.index);
}

INSTANTIATE_TEST_SUITE_P(Growth, FailedRelay,
                         ::testing::Values(&Machine::kill, &Machine::lose_power, &Machine::pause),
                         fault_name);

}  // namespace
}  // namespace myelin::sim
