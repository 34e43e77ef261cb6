#include "placement/feasibility.h"

#include <gmock/gmock.h>

#include "placement/loops.h"
#include "unit/placement/networks.h"

namespace myelin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Tries every simple cycle whose least vertex is `start`.
double best_ratio_from(const std::vector<Edge>& edges, std::uint32_t start, const Edge& path,
                       unsigned visited) {  // NOLINT(misc-no-recursion)
  double best = 0;
  for (const Edge& edge : edges) {
    if (edge.from != path.to) continue;
    const Edge longer{start, edge.to, path.cost + edge.cost, path.allowance + edge.allowance};
    if (edge.to == start) best = std::max(best, longer.cost / longer.allowance);
    if (edge.to > start && (visited >> edge.to & 1U) == 0)
      best = std::max(best, best_ratio_from(edges, start, longer, visited | 1U << edge.to));
  }
  return best;
}

TEST(CriticalCycle, AgreesWithTryingEveryCycle) {
  constexpr std::uint32_t kVertices = 7;
  std::mt19937 random(1);
  const auto below = [&](std::uint32_t count) { return static_cast<std::uint32_t>(random() % count); };
  for (int round = 0; round < 3000; ++round) {
    std::vector<Edge> edges(below(20));
    for (Edge& edge : edges) edge = {below(kVertices), below(kVertices), below(50) / 7.0, 1.0 + below(20)};
    double best = 0;
    for (std::uint32_t start = 0; start < kVertices; ++start)
      best = std::max(best, best_ratio_from(edges, start, {start, start, 0, 0}, 0));
    const Cycle cycle = critical_cycle(kVertices, edges);
    ASSERT_NEAR(cycle.ratio(), best, 1e-7) << round;
    for (std::size_t index = 0; index < cycle.edges.size(); ++index) {
      ASSERT_EQ(cycle.edges[index].to, cycle.edges[(index + 1) % cycle.edges.size()].from);
    }
  }
}

TEST(TightestLoops, ComeByMeanReachNotByTotal) {
  Model model = equal_modules(6);
  connect(model, 0, 1, 1);
  connect(model, 1, 0, 5);
  for (ModuleId module = 0; module < 4; ++module) connect(model, 2 + module, 2 + (module + 1) % 4, 2);
  connect(model, 1, 2, 1);
  const std::vector<Cycle> loops = tightest_loops(Wiring(model), 5);
  ASSERT_EQ(loops.size(), 2);
  EXPECT_EQ(loops[0].edges.size(), 4);
  EXPECT_EQ(loops[0].allowance, 8);
  EXPECT_EQ(loops[1].allowance, 6);
}

// Two modules with a node each, and a third node that only stores.
Feasibility assess_apart(Model model, const Costs& costs, double one_way_ms) {
  model.modules[0].nodes = {"n0", "n2"};
  model.modules[1].nodes = {"n1", "n2"};
  const Wiring wiring(model);
  const std::vector<NodeSpec> nodes = equal_nodes(3);
  return assess(model, wiring, costs, nodes, plan_placement(model, wiring, costs, nodes, 1), 1,
                2 * one_way_ms);
}

Feasibility assess_apart(const Model& model, double one_way_ms) {
  return assess_apart(model, assumed_costs(model), one_way_ms);
}

std::vector<NodeLoad> node_loads(const Model& model, const Costs& costs, std::vector<Homes> homes) {
  return assess(model, Wiring(model), costs, equal_nodes(3), {std::move(homes)}, 2, 0).nodes;
}

TEST(Feasibility, ALoopLosesItsBatchingFromItsReachWhileItCanAffordThat) {
  Model model = equal_modules(2, 100);
  connect(model, 0, 1, 4);
  connect(model, 1, 0, 2);
  EXPECT_EQ(assess_apart(model, 1.4).limits[0].allowed_ms, 5.5);
  EXPECT_TRUE(assess_apart(model, 2.1).real_time());
  const Feasibility slow = assess_apart(model, 2.6);
  EXPECT_FALSE(slow.real_time());
  EXPECT_EQ(slow.limits[0].kind, Limit::Kind::kLoop);
  EXPECT_THAT(slow.limits[0].where, ElementsAre(0, 1));
  EXPECT_EQ(slow.limits[0].allowed_ms, 6);
}

TEST(Feasibility, TheLongestRoundTripIsWhereTheVerdictTurns) {
  Model model = equal_modules(2, 100);
  connect(model, 0, 1, 3);
  connect(model, 1, 0, 3);
  const double one_way_ms = assess_apart(model, 0).longest_round_trip_ms / 2;
  EXPECT_NEAR(one_way_ms, 2.45, 0.1);  // nine tenths of the reach, less waking and the queues
  EXPECT_TRUE(assess_apart(model, one_way_ms).real_time());
  EXPECT_FALSE(assess_apart(model, one_way_ms + 0.02).real_time());
}

// The hub and each leaf form a loop of the same share.
TEST(Feasibility, ManyTightLoopsAreSlowerThanOne) {
  const auto pace_with = [](ModuleId leaves) {
    Model model = equal_modules(1 + leaves, 100);
    for (ModuleId leaf = 1; leaf <= leaves; ++leaf) {
      connect(model, 0, leaf, 3);
      connect(model, leaf, 0, 3);
      model.modules[leaf].nodes = {"n1", "n2"};
    }
    const Feasibility result = assess_apart(model, 2.15);
    return std::pair(result.pace, result.limits[0].share());
  };
  const auto [one, one_loop] = pace_with(1);
  const auto [many, many_loops] = pace_with(8);
  EXPECT_NEAR(many_loops, one_loop, 0.01) << "the leaves share their messages";
  EXPECT_NEAR(one, one_loop, 0.02);
  EXPECT_GT(many - many_loops, one - one_loop + 0.07);
}

TEST(Feasibility, ASideOfDistantMachinesKeepsTimeByHearingTheOther) {
  Model model = equal_modules(2, 100);
  connect(model, 0, 1, 3);
  connect(model, 1, 0, 3);
  std::vector<NodeSpec> nodes = equal_nodes(5);
  for (NodeSpec& node : nodes) node.conditions = {.round_trip_ms = 2, .tail_ms = 2};
  nodes[2].conditions = nodes[3].conditions = {.round_trip_ms = 8, .tail_ms = 8};
  const auto holds = [&](std::vector<Homes> homes) {
    return assess(model, Wiring(model), assumed_costs(model), nodes, {std::move(homes)}, 2, 2).real_time();
  };
  EXPECT_TRUE(holds({{0, 2}, {1, 3}}));
  nodes[1].conditions = nodes[2].conditions = nodes[3].conditions = {.round_trip_ms = 12, .tail_ms = 12};
  nodes.resize(7, nodes[0]);
  EXPECT_FALSE(holds({{0, 2}, {1, 3}}));
}

TEST(Feasibility, ALinkWithoutALoopHasOnlyTheLeadToSpare) {
  Model model = equal_modules(2, 100);
  connect(model, 1, 0, 2);
  EXPECT_TRUE(assess_apart(model, 9).real_time());
  const Feasibility slow = assess_apart(model, 12);
  EXPECT_FALSE(slow.real_time());
  EXPECT_EQ(slow.limits[0].kind, Limit::Kind::kPath);
  EXPECT_THAT(slow.limits[0].where, ElementsAre(1, 0));
}

TEST(Feasibility, ASensorNeedsTimeForAgreement) {
  Model model = equal_modules(2, 100);
  model.sensors.push_back({.name = "eye", .to = {1, {{0, 1}}}, .deadline = 5, .delay = 20});
  EXPECT_TRUE(assess_apart(model, 2).real_time());
  model.sensors[0].delay = 7;
  const Feasibility slow = assess_apart(model, 2);
  EXPECT_FALSE(slow.real_time());
  EXPECT_THAT(slow.limits[0].where, ElementsAre(1));
}

TEST(Feasibility, NamesAModuleTooHeavyForItsNode) {
  const Feasibility heavy = assess_apart(equal_modules(2), costs_by_phase({{0.01}, {30}}), 0);
  EXPECT_FALSE(heavy.real_time());
  EXPECT_EQ(heavy.limits[0].kind, Limit::Kind::kModule);
  EXPECT_LT(heavy.longest_round_trip_ms, 0);
  EXPECT_THAT(heavy.limits[0].where, ElementsAre(1));
}

TEST(NodeLoads, LinksToOnePeerShareTheFastestOnesMessages) {
  Model model = equal_modules(3);
  connect(model, 0, 1, 16);
  connect(model, 0, 2, 4);
  connect(model, 1, 0, 8);
  connect(model, 1, 2, 1);
  const std::vector<NodeLoad> loads =
      node_loads(model, costs_by_phase({{0.1}, {0.2}, {0.4}}), {{0, 2}, {1, 2}, {1, 2}});
  EXPECT_EQ(loads[0].sent_per_tick, 2 * 0.5);
  EXPECT_DOUBLE_EQ(loads[1].sent_per_tick, 2 * 0.2);
  EXPECT_EQ(loads[2].peers, 0);
  EXPECT_NEAR(loads[1].cores, 0.6, 1e-7);
  EXPECT_THAT(loads[2].computes, ElementsAre(0, 1, 2));
  EXPECT_THAT(loads[2].stores, IsEmpty());
}

TEST(NodeLoads, ModulesThatAreNotInStepSendMoreOften) {
  Model model = equal_modules(4);
  for (const ModuleId source : {0, 1}) {
    for (const ModuleId target : {2, 3}) connect(model, source, target, 1);
  }
  EXPECT_EQ(node_loads(model, assumed_costs(model), {{0, 2}, {0, 2}, {1, 2}, {1, 2}})[0].sent_per_tick,
            2 * 2);
}

TEST(NodeLoads, ACopyListensToItsOwnNodeIfItCan) {
  Model model = equal_modules(2);
  connect(model, 0, 1, 1);
  for (const NodeLoad& load : node_loads(model, assumed_costs(model), {{0, 1}, {1, 0}}))
    EXPECT_EQ(load.peers, 0);
}

}  // namespace
}  // namespace myelin
