// How costs over time, and memory, decide a placement and its verdict.
#include <gtest/gtest.h>

#include "placement/feasibility.h"
#include "unit/placement/networks.h"

namespace myelin {
namespace {

Feasibility placed(const Costs& costs, const std::vector<NodeSpec>& nodes, unsigned copies,
                   double shared_cores = 0) {
  const Model model = equal_modules(costs.modules.size());
  const Wiring wiring(model);
  return assess(model, wiring, costs, nodes, plan_placement(model, wiring, costs, nodes, copies), copies, 0,
                shared_cores);
}

TEST(Costs, ModulesThatPeakAtDifferentTimesShareANode) {
  // Any two of one wave would overload a node.
  std::vector<std::vector<float>> cores;
  for (int module = 0; module < 9; ++module) cores.emplace_back(3, 0.1).at(module % 3) = 2.5;
  EXPECT_TRUE(placed(costs_by_phase(cores), equal_nodes(3), 1).real_time());
}

TEST(Costs, ARareBurstDecidesTheVerdictButNotThePlacement) {
  Costs costs = costs_by_phase({{2, 2}, {2, 2}, {2, 2}, {0.1, 90}, {0.1, 0.1}, {0.1, 0.1}});
  costs.phases = {{0, 0.99}, {5000, 0.01}};
  costs.modules[3].cores = 1;
  const Feasibility result = placed(costs, equal_nodes(3), 1);
  EXPECT_FALSE(result.real_time());
  for (const NodeLoad& node : result.nodes)
    EXPECT_EQ(std::ranges::count_if(node.computes, [](ModuleId module) { return module < 3; }), 1);
}

TEST(Costs, AModuleGainsOnlyFromTheThreadsThatItCanUse) {
  Costs costs = costs_by_phase({{2}});
  EXPECT_TRUE(placed(costs, equal_nodes(3, 8), 1).real_time());
  costs.modules[0].serial = 0.5;
  const Feasibility result = placed(costs, equal_nodes(3, 8), 1);
  EXPECT_FALSE(result.real_time());
  EXPECT_EQ(result.limits[0].kind, Limit::Kind::kModule);
}

TEST(Costs, FeasibleMeansSomeTimeToSpare) {
  EXPECT_TRUE(placed(costs_by_phase({{0.8}}), equal_nodes(3, 1), 1).real_time());
  EXPECT_FALSE(placed(costs_by_phase({{0.95}}), equal_nodes(3, 1), 1).real_time());
}

TEST(Costs, MachinesThatStallMustHaveMoreToSpare) {
  const auto holds = [](float cores, float tail_ms, float stolen) {
    std::vector<NodeSpec> nodes = equal_nodes(3, 1);
    for (NodeSpec& node : nodes) node.conditions = {.round_trip_ms = 1, .tail_ms = tail_ms, .stolen = stolen};
    return placed(costs_by_phase({{cores}}), nodes, 1).real_time();
  };
  EXPECT_TRUE(holds(0.75, 1.5, 0.01));
  EXPECT_FALSE(holds(0.75, 1.5, 0.25));
  EXPECT_FALSE(holds(0.75, 6, 0.01));
  EXPECT_TRUE(holds(0.4, 6, 0.25));
}

TEST(Costs, ATwinCoversForAMachineThatStalls) {
  std::vector<NodeSpec> nodes = equal_nodes(4, 1);
  for (NodeSpec& node : nodes) node.conditions = {.round_trip_ms = 1, .tail_ms = 1.5};
  nodes[0].conditions.stolen = 0.25;
  const Costs costs = costs_by_phase({{0.75}, {0.75}});
  EXPECT_TRUE(placed(costs, nodes, 2).real_time());
  for (NodeSpec& node : nodes) node.conditions.stolen = 0.25;
  EXPECT_FALSE(placed(costs, nodes, 2).real_time());
}

TEST(Costs, LocalNodesShareOneMachinesCores) {
  const Costs costs = costs_by_phase({{2}, {2}, {2}});
  EXPECT_TRUE(placed(costs, equal_nodes(3), 1, 12).real_time());
  const Feasibility crowded = placed(costs, equal_nodes(3), 1, 4);
  EXPECT_FALSE(crowded.real_time());
  EXPECT_EQ(crowded.limits[0].kind, Limit::Kind::kMachine);
}

TEST(Costs, NoNodeGetsMoreThanItsMemory) {
  Costs costs = costs_by_phase(std::vector(12, std::vector{0.1F}));
  for (ModuleId module = 0; module < 12; ++module) costs.modules[module].bytes = module < 4 ? 3e9 : 1e8;
  std::vector<NodeSpec> nodes = equal_nodes(6);
  for (NodeId node = 0; node < 6; ++node) nodes[node].memory = node < 2 ? 2e9 : 7e9;
  for (const unsigned copies : {1, 2}) {
    const Feasibility result = placed(costs, nodes, copies);
    for (NodeId node = 0; node < 6; ++node) EXPECT_LE(result.nodes[node].bytes, nodes[node].memory) << copies;
  }
}

}  // namespace
}  // namespace myelin
