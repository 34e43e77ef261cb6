#include <gmock/gmock.h>

#include <set>

#include "base/errors.h"
#include "placement/delays.h"
#include "placement/feasibility.h"
#include "placement/pairing.h"
#include "unit/placement/networks.h"

namespace myelin {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::SizeIs;
using testing::ThrowsMessage;

Plan plan_of(const Model& model, const std::vector<NodeSpec>& nodes, unsigned copies = 2,
             Fill fill = Fill::kFitted) {
  return plan_placement(model, Wiring(model), assumed_costs(model), nodes, copies, {fill});
}

std::vector<NodeLoad> loads_of(const Model& model, const std::vector<NodeSpec>& nodes, unsigned copies = 2,
                               Fill fill = Fill::kFitted) {
  return assess(model, Wiring(model), assumed_costs(model), nodes, plan_of(model, nodes, copies, fill),
                copies, 0)
      .nodes;
}

Model busy_brain(NeuronId size = 100'000) {
  Model model = equal_modules(40, size);
  std::mt19937 random(1);
  connect_at_random(model, 600, 20, random);
  return model;
}

Model with_delays(Model model, unsigned delay) {
  for (Projection& projection : model.projections) projection.min_delay = projection.max_delay = delay;
  return model;
}

TEST(Placement, NeedsThreeMachines) {
  std::vector<NodeSpec> nodes = equal_nodes(4);
  nodes[2].machine = nodes[3].machine = 0;
  EXPECT_THAT([&] { plan_of(equal_modules(1), nodes); },
              ThrowsMessage<InputError>(HasSubstr("at least 3 machines, not 2")));
}

std::vector<NodeSpec> odd_cluster(std::mt19937& random) {
  std::vector<NodeSpec> nodes = equal_nodes(3 + random() % 12);
  const std::size_t zones = 1 + random() % 4;
  const bool uneven = random() % 2 == 0;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (node >= 3 && random() % 2 == 0) nodes[node].machine = random() % node;
    if (uneven) nodes[node].threads = 1 + random() % 8;
    nodes[node].zone = std::string(random() % zones, 'z');
  }
  return nodes;
}

TEST(Placement, KeepsHoldersAndMembersApartOnAnyCluster) {
  std::mt19937 random(2);
  for (int round = 0; round < 300; ++round) {
    SCOPED_TRACE(round);
    const std::vector<NodeSpec> nodes = odd_cluster(random);
    std::set<std::string> zones;
    for (const NodeSpec& node : nodes) zones.insert(node.zone);
    zones.erase("");
    Model model = equal_modules(1 + random() % 12);
    connect_at_random(model, random() % 30, 20, random);
    const Plan plan = plan_of(model, nodes, 1 + round % 2);
    ASSERT_THAT(plan.homes, testing::AllOf(SizeIs(model.modules.size()), Each(SizeIs(2))));
    for (const Homes& homes : plan.homes) {
      const NodeSpec& first = nodes.at(homes[0]);
      ASSERT_NE(first.machine, nodes.at(homes[1]).machine);
      ASSERT_TRUE(zones.size() < 2 || first.zone.empty() || first.zone != nodes[homes[1]].zone);
    }
    std::set<std::uint32_t> machines;
    for (const NodeId member : plan.members) machines.insert(nodes.at(member).machine);
    ASSERT_EQ(machines.size(), 3);
  }
}

TEST(Placement, IsTheSameEveryTime) {
  EXPECT_EQ(plan_of(busy_brain(), equal_nodes(5)).homes, plan_of(busy_brain(), equal_nodes(5)).homes);
}

// By node: its work, over the part that its threads are of all.
std::vector<double> shares_of(const Model& model, const std::vector<NodeSpec>& nodes, unsigned copies,
                              Fill fill) {
  const std::vector<NodeLoad> loads = loads_of(model, nodes, copies, fill);
  double cores = 0;
  double threads = 0;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    cores += loads[node].cores;
    threads += nodes[node].threads;
  }
  std::vector<double> shares(nodes.size());
  for (NodeId node = 0; node < nodes.size(); ++node)
    shares[node] = loads[node].cores / nodes[node].threads / (cores / threads);
  return shares;
}

void expect_work_to_follow_threads(const std::vector<NodeSpec>& nodes) {
  const auto within = [](double part) { return Each(testing::DoubleNear(1, part)); };
  for (const unsigned copies : {1, 2}) {
    SCOPED_TRACE(fmt::format("{} nodes, {} copies", nodes.size(), copies));
    EXPECT_THAT(shares_of(busy_brain(), nodes, copies, Fill::kEven), within(0.12));
    EXPECT_THAT(shares_of(with_delays(busy_brain(), 10), nodes, copies, Fill::kFitted), within(0.15));
    // Only tight loops are worth more imbalance.
    EXPECT_THAT(shares_of(busy_brain(), nodes, copies, Fill::kFitted), Each(testing::Le(1.3)));
  }
}

TEST(Placement, SharesWorkAmongAllNodes) {
  for (const unsigned count : {3, 4, 5, 8}) expect_work_to_follow_threads(equal_nodes(count));
}

TEST(Placement, SharesWorkByThreads) {
  std::vector<NodeSpec> nodes = equal_nodes(4, 2);
  nodes[1].threads = 4;
  expect_work_to_follow_threads(nodes);
}

TEST(Placement, SpreadsTheHoldersThatOnlyStore) {
  for (const NodeLoad& load : loads_of(busy_brain(), equal_nodes(5), 1))
    EXPECT_NEAR(load.stores.size(), 8, 1);
}

TEST(Placement, GivesAHeavyModuleItsOwnNode) {
  const Model model = modules_of({100'000, 100'000, 300'000, 100'000, 100'000, 100'000, 100'000});
  EXPECT_THAT(loads_of(model, equal_nodes(3), 1),
              testing::Contains(Field(&NodeLoad::computes, ElementsAre(2))));
}

TEST(Placement, MirrorsTwoSidesThatNeedNothingFromEachOther) {
  for (const unsigned count : {4, 20, 21}) {
    std::vector<NodeSpec> nodes = equal_nodes(count);
    for (NodeId node = 0; node < count; ++node) nodes[node].zone = node % 4 < 2 ? "east" : "west";
    const auto mirrored_pairs = [&](const Model& model) {
      std::map<NodeId, NodeId> mirror;
      for (const Homes& homes : plan_of(model, nodes).homes) {
        EXPECT_EQ(mirror.try_emplace(homes[0], homes[1]).first->second, homes[1]);
        EXPECT_EQ(nodes[homes[0]].zone, "east");
        EXPECT_EQ(nodes[homes[1]].zone, "west");
      }
      return mirror.size();
    };
    EXPECT_EQ(mirrored_pairs(with_delays(busy_brain(), 10)), count / 2);
    EXPECT_EQ(mirrored_pairs(busy_brain()), count / 2);
  }
}

TEST(Placement, KeepsTightLoopsTogether) {
  Model model = equal_modules(12);
  for (ModuleId module = 0; module < 12; ++module) {
    connect(model, module, (module + 6) % 12, 1);
    connect(model, module, (module + 1) % 12, 20);
  }
  const Plan plan = plan_of(model, equal_nodes(12));
  for (ModuleId module = 0; module < 6; ++module) EXPECT_EQ(plan.homes[module], plan.homes[module + 6]);
}

// Each hub has a tight loop with each of three other modules, and the rest have none.
Model stars(NeuronId size) {
  Model model = equal_modules(16, size);
  for (ModuleId module = 0; module < 16; ++module) connect(model, module, (module + 1) % 16, 20);
  for (ModuleId leaf = 2; leaf < 8; ++leaf) {
    connect(model, leaf, leaf % 2, 2);
    connect(model, leaf % 2, leaf, 2);
  }
  return model;
}

TEST(Placement, FillsNodesUnevenlyForLoopsOnlyIfTheirThreadsAllow) {
  const auto fullest = [](NeuronId size, Fill fill) {
    std::size_t most = 0;
    for (const NodeLoad& load : loads_of(stars(size), equal_nodes(16), 2, fill))
      most = std::max(most, load.computes.size());
    return most;
  };
  const Plan light = plan_of(stars(100'000), equal_nodes(16));
  for (ModuleId leaf = 2; leaf < 8; ++leaf) EXPECT_EQ(light.homes[leaf], light.homes[leaf % 2]);
  EXPECT_EQ(fullest(100'000, Fill::kEven), 2);
  EXPECT_EQ(fullest(4'000'000, Fill::kFitted), 2);
}

// The 2 ms links form rings, and the 1 ms links are in no loop.
TEST(Placement, CutsTightLinksRatherThanTightLoops) {
  Model model = equal_modules(12);
  for (ModuleId module = 0; module < 12; ++module) {
    connect(model, module, module / 3 * 3 + (module + 1) % 3, 2);
    if (module < 9) connect(model, module, module + 3, 1);
  }
  const Plan plan = plan_of(model, equal_nodes(8), 2, Fill::kEven);
  for (ModuleId module = 0; module < 12; ++module) EXPECT_EQ(plan.homes[module], plan.homes[module / 3 * 3]);
}

TEST(Placement, GivesEachModuleANodeWhenAskedToBeEven) {
  EXPECT_THAT(loads_of(busy_brain(), equal_nodes(40), 1, Fill::kEven),
              Each(Field(&NodeLoad::computes, SizeIs(1))));
}

TEST(Placement, FindsBrainsThatAreDeclaredInterleaved) {
  constexpr unsigned kBrains = 10;
  constexpr unsigned kModules = 40 * kBrains;
  Model model = equal_modules(kModules);
  std::mt19937 random(3);
  for (ModuleId module = 0; module < kModules; ++module) {
    for (int link = 0; link < 13; ++link) {
      const ModuleId target = (module + kBrains * (random() % 40)) % kModules;
      connect(model, module, target, 3 + random() % 18);
    }
    for (int link = 0; link < 2; ++link) connect(model, module, random() % kModules, 16);
  }
  // Within a brain a node has 9 peers, and its long links add a twelfth of a message each.
  for (const Fill fill : {Fill::kEven, Fill::kFitted}) {
    for (const NodeLoad& load : loads_of(model, equal_nodes(200), 2, fill)) {
      EXPECT_LE(load.sent_per_tick, 10);
      ASSERT_NEAR(load.computes.size(), 4, fill == Fill::kEven ? 0 : 1);
      for (const ModuleId module : load.computes) EXPECT_EQ(module % kBrains, load.computes[0] % kBrains);
    }
  }
}

TEST(Placement, UsesFewerNodesForTightLinksOnlyWhileTheyHaveRoom) {
  const auto nodes_used = [](NeuronId size, unsigned delay) {
    return std::ranges::count_if(loads_of(with_delays(busy_brain(size), delay), equal_nodes(40)),
                                 [](const NodeLoad& load) { return !load.computes.empty(); });
  };
  EXPECT_EQ(nodes_used(100'000, 10), 40);
  EXPECT_LE(nodes_used(100'000, 2), 20);
  EXPECT_EQ(nodes_used(16'000'000, 2), 40);
}

TEST(Placement, FewerNodesForTightLinksAreFasterThanAll) {
  const Model model = with_delays(busy_brain(), 2);
  const std::vector<NodeSpec> nodes = equal_nodes(40);
  const auto share = [&](Fill fill) {
    return assess(model, Wiring(model), assumed_costs(model), nodes, plan_of(model, nodes, 2, fill), 2, 1.6)
        .share();
  };
  EXPECT_LT(share(Fill::kFitted), 0.95 * share(Fill::kEven));
}

TEST(Placement, FollowsPins) {
  Model model = busy_brain();
  model.modules[3].nodes = {"n4", "n0"};
  model.modules[4].nodes = {"n2"};
  for (const unsigned copies : {1, 2}) {
    const Plan plan = plan_of(model, equal_nodes(6), copies);
    EXPECT_THAT(plan.homes[3], ElementsAre(4, 0));
    EXPECT_THAT(plan.homes[4], ElementsAre(2, testing::Ne(2)));
  }
}

TEST(Placement, KeepsTheMirrorIfPinsAllow) {
  Model model = busy_brain();
  model.modules[3].nodes = {"n5", "n0"};
  model.modules[4].nodes = {"n3"};
  std::array<std::set<NodeId>, 2> sides;
  for (const Homes& homes : plan_of(model, equal_nodes(8)).homes) {
    for (const unsigned side : {0, 1}) sides[side].insert(homes[side]);
  }
  EXPECT_THAT(sides, Each(SizeIs(4)));
  for (const NodeId node : sides[0]) EXPECT_FALSE(sides[1].contains(node)) << node;
}

TEST(Placement, FollowsPinsThatNoMirrorFits) {
  Model model = busy_brain();
  model.modules[3].nodes = {"n0", "n1"};
  model.modules[4].nodes = {"n1", "n2"};
  const Plan plan = plan_of(model, equal_nodes(8));
  EXPECT_THAT(plan.homes[3], ElementsAre(0, 1));
  EXPECT_THAT(plan.homes[4], ElementsAre(1, 2));
}

TEST(Placement, RefusesPinsThatCannotHold) {
  Model model = equal_modules(1);
  model.modules[0].nodes = {"n0", "n3"};
  EXPECT_THAT([&] { plan_of(model, equal_nodes(3)); },
              ThrowsMessage<InputError>(HasSubstr(R"(unknown node "n3")")));
  std::vector<NodeSpec> nodes = equal_nodes(4);
  nodes[3].machine = 0;
  EXPECT_THAT([&] { plan_of(model, nodes); },
              ThrowsMessage<InputError>(HasSubstr("two nodes of one machine")));
}

TEST(Members, ShareNoModuleIfTheyNeedNot) {
  Model model = equal_modules(2);
  model.modules[0].nodes = {"n0", "n1"};
  model.modules[1].nodes = {"n2", "n3"};
  EXPECT_THAT(plan_of(model, equal_nodes(5)).members, testing::UnorderedElementsAre(0, 2, 4));
}

TEST(Members, ShareNoModuleWithTheHoldersThatOnlyStore) {
  for (const unsigned count : {8, 9, 10, 11, 12}) {
    const Plan plan = plan_of(equal_modules(count), equal_nodes(count), 1, Fill::kEven);
    for (const Homes& homes : plan.homes) EXPECT_THAT(homes, testing::Not(testing::IsSubsetOf(plan.members)));
  }
}

TEST(Members, AreOnTheLeastLoadedNodes) {
  const Model model = modules_of({900'000, 100'000, 800'000, 200'000, 300'000});
  const Plan plan = plan_of(model, equal_nodes(10), 2, Fill::kEven);
  for (const NodeId member : plan.members) {
    for (const ModuleId heavy : {0, 2}) EXPECT_THAT(plan.homes[heavy], Each(testing::Ne(member)));
  }
}

TEST(Members, SpreadOverZones) {
  std::vector<NodeSpec> nodes = equal_nodes(9);
  for (NodeId node = 0; node < 9; ++node) nodes[node].zone = fmt::format("z{}", node / 3);
  std::set<std::string> zones;
  for (const NodeId member : plan_of(equal_modules(1), nodes).members) zones.insert(nodes[member].zone);
  EXPECT_EQ(zones.size(), 3);
}

TEST(Placement, GivesTheFirstCopiesToTheFastestNodesAndSparesTheSlowest) {
  std::vector<NodeSpec> nodes = equal_nodes(13);
  for (NodeId node = 0; node < 13; ++node)
    nodes[node].speed = 0.7F + 0.05F * static_cast<float>(node * 5 % 13);
  const Plan plan = plan_of(equal_modules(12), nodes);
  for (const Homes& homes : plan.homes) {
    EXPECT_NEAR(nodes[homes[0]].speed - nodes[homes[1]].speed, 0.3, 0.01);
    EXPECT_NE(homes[1], 0);
  }
  for (const NodeId member : plan.members) EXPECT_GT(nodes[member].speed, 0.84);
}

// Their round trips are from 1 ms to `worst_ms`, in no order.
std::vector<NodeSpec> uneven_nodes(NodeId count, float worst_ms) {
  std::vector<NodeSpec> nodes = equal_nodes(count, 7);
  for (NodeId node = 0; node < count; ++node) {
    const float round_trip = 1 + (worst_ms - 1) * static_cast<float>(node * 7 % count) / (count - 1);
    nodes[node].conditions = {.round_trip_ms = round_trip, .tail_ms = 1.6F * round_trip};
  }
  return nodes;
}

Plan plan_as_surveyed(const Model& model, const std::vector<NodeSpec>& nodes, PlanOptions options = {}) {
  options.one_way_ms = usual_conditions(nodes)->round_trip_ms / 2;
  return plan_placement(model, Wiring(model), assumed_costs(model), nodes, 2, options);
}

TEST(Placement, ALocalRunWithMoreModulesThanThreadsGetsOneDeparture) {
  Model model = equal_modules(30, 10);
  for (ModuleId module = 0; module < 30; ++module) {
    connect(model, module, (module + 1) % 30, 3);
    connect(model, (module + 1) % 30, module, 3);
  }
  Costs costs{.phases = {{}}, .modules = std::vector(30, ModuleCost{0.2, {0.2F}})};
  costs.modules[0] = {1.5, {1.5F}};
  const auto departures = [&](double one_way_ms) {
    return plan_placement(model, Wiring(model), costs, equal_nodes(6, 4), 1, {.one_way_ms = one_way_ms})
        .departures;
  };
  EXPECT_EQ(departures(0), 1);
  EXPECT_GT(departures(0.1), 1);
}

TEST(Placement, NodesWithManyTightLinksGetFewerAndSharedDepartures) {
  const auto plan_for = [](ModuleId modules, NodeId nodes, float cores) {
    Model model = equal_modules(modules, 10);
    for (ModuleId link = 0; link < modules * modules; ++link)
      connect(model, link / modules, link % modules, 3);
    const Costs costs{.phases = {{}}, .modules = std::vector(modules, ModuleCost{cores, {cores}})};
    return plan_placement(model, Wiring(model), costs, uneven_nodes(nodes, 2), 2, {.fill = Fill::kEven});
  };
  const Plan many = plan_for(20, 20, 0.5);
  EXPECT_EQ(many.departures, 1);
  EXPECT_TRUE(many.crowded);
  EXPECT_EQ(plan_for(24, 16, 1.6).departures, 1);
  const Plan few = plan_for(6, 4, 1.5);
  EXPECT_EQ(few.departures, 3);
  EXPECT_FALSE(few.crowded);
}

TEST(Placement, LeavesNodesWithLongRoundTripsAsSpares) {
  const std::vector<NodeSpec> nodes = uneven_nodes(40, 9);
  for (const Homes& homes : plan_as_surveyed(with_delays(busy_brain(), 4), nodes).homes) {
    EXPECT_LT(nodes[homes[0]].conditions.round_trip_ms, 3);
    EXPECT_LT(nodes[homes[1]].conditions.round_trip_ms, 5);
  }
}

// Of 40 surveyed nodes, for 40 modules of that many cores whose loops have plenty of time.
std::set<NodeId> computing_nodes(const std::vector<NodeSpec>& nodes, float cores, unsigned delay = 40,
                                 double one_way_ms = 1.7, bool headroom = false) {
  Model model = equal_modules(40);
  for (ModuleId module = 0; module < 40; ++module) connect(model, module, (module + 1) % 40, delay);
  const Costs costs{.phases = {{}}, .modules = std::vector(40, ModuleCost{cores, {cores}})};
  std::set<NodeId> used;
  for (const Homes& homes :
       plan_placement(model, Wiring(model), costs, nodes, 2, {.one_way_ms = one_way_ms, .headroom = headroom})
           .homes)
    used.insert(homes.begin(), homes.end());
  return used;
}

TEST(Placement, SparesBadNodesUnlessTheWorkNeedsThem) {
  for (const float worst_ms : {3.0F, 6.0F, 10.0F}) {
    const std::vector<NodeSpec> nodes = uneven_nodes(40, worst_ms);
    const std::set<NodeId> used = computing_nodes(nodes, 1.4F);
    EXPECT_EQ(used.size(), 28);
    for (const NodeId node : used) EXPECT_LT(nodes[node].conditions.round_trip_ms, 0.8 * worst_ms);
    EXPECT_EQ(computing_nodes(nodes, 2.5F).size(), 40);
  }
  EXPECT_EQ(computing_nodes(uneven_nodes(40, 1.2F), 1.4F).size(), 40);
}

TEST(Placement, SpendsAQuickerEngineOnHeadroomAndKeepsSpares) {
  const std::vector<NodeSpec> nodes = uneven_nodes(40, 1.2F);
  const auto count = [&](float cores, bool headroom) {
    return computing_nodes(nodes, cores, 1, 4, headroom).size();
  };
  EXPECT_EQ(count(1.4F, true), 26) << "a third stay spares";
  EXPECT_GE(count(0.9F, true), 24);
  EXPECT_LE(count(0.9F, false), 16);
  EXPECT_GE(count(0.3F, true), 16) << "at most half full";
  EXPECT_EQ(computing_nodes(nodes, 1.4F, 40, 1.7, true).size(), 26)
      << "also where nothing else asks for fewer";
  EXPECT_EQ(computing_nodes(nodes, 2.5F, 40, 1.7, true).size(), 40) << "but the work comes first";
}

TEST(Placement, SparesMachinesThatLostTheirTimeInEarlierRuns) {
  std::vector<NodeSpec> nodes = uneven_nodes(40, 1.2F);
  const std::set<NodeId> before = computing_nodes(nodes, 1.4F, 40, 1.7, true);
  nodes[*before.begin()].conditions.lost_before = 0.2;
  EXPECT_FALSE(computing_nodes(nodes, 1.4F, 40, 1.7, true).contains(*before.begin()));
}

TEST(Placement, DoesNotCrowdTheBestNodesForTightLoops) {
  for (const float cores : {1.2F, 1.4F})
    EXPECT_EQ(computing_nodes(uneven_nodes(40, 10), cores, 1).size(), 28);
  // Where the network sets the pace, the fewest pairs that stay under three quarters of their threads.
  EXPECT_EQ(computing_nodes(uneven_nodes(40, 10), 1.2F, 1, 4).size(), 22);
  EXPECT_EQ(computing_nodes(uneven_nodes(40, 10), 1.4F, 1, 4).size(), 24);
}

TEST(Placement, KeepsTheMirrorOnFullNodesAndBreaksItOnlyForMemory) {
  std::vector<NodeSpec> nodes = equal_nodes(11);
  const Model model = equal_modules(11);
  Costs costs = costs_by_phase(std::vector(11, std::vector{3.0F}));
  for (ModuleCost& module : costs.modules) module.bytes = 1e9;
  const auto used = [&] { return nodes_in(pairs_of(plan_placement(model, Wiring(model), costs, nodes, 2))); };
  EXPECT_THAT(used(), SizeIs(10));
  for (NodeSpec& node : nodes) node.memory = 2.5e9;
  EXPECT_THAT(used(), SizeIs(11));
}

TEST(Placement, FindsTheNodesThatHaveTheMemory) {
  for (const unsigned modules : {1, 2, 5}) {
    const Model model = equal_modules(modules);
    Costs costs = assumed_costs(model);
    for (ModuleCost& module : costs.modules) module.bytes = 1e9;
    for (const auto& [count, most] : {std::pair<NodeId, std::size_t>{4, 4}, {5, 5}, {12, 12}, {6, 2}}) {
      for (NodeId one = 0; one < count; ++one) {
        for (NodeId other = 0; other < one; ++other) {
          std::vector<NodeSpec> nodes = uneven_nodes(count, 2);
          for (NodeSpec& node : nodes) node.memory = 0.6e9;
          nodes[one].memory = nodes[other].memory = (modules + 0.5) * 1e9;
          const Plan plan = plan_placement(model, Wiring(model), costs, nodes, 2, {.most_computing = most});
          ASSERT_THAT(plan.homes, Each(testing::UnorderedElementsAre(one, other)))
              << modules << " modules on " << count << " nodes";
        }
      }
    }
  }
}

TEST(Placement, PassesOverALargeNodeThatSharesTheZoneOrTheHostOfTheLargest) {
  const Model model = equal_modules(1);
  Costs costs = assumed_costs(model);
  costs.modules[0].bytes = 1e9;
  for (const bool zones : {false, true}) {
    std::vector<NodeSpec> nodes = equal_nodes(6);
    for (NodeId node = 0; node < nodes.size(); ++node) {
      nodes[node].memory = node < 3 ? 0.5e9 : node * 1e9;
      if (zones) nodes[node].zone = node == 0 || node > 3 ? "a" : "b";
    }
    if (!zones) nodes[4].machine = nodes[5].machine;
    const Plan plan = plan_placement(model, Wiring(model), costs, nodes, 2, {.most_computing = 2});
    EXPECT_THAT(plan.homes, Each(testing::UnorderedElementsAre(3, 5))) << zones;
  }
}

TEST(Placement, CountsTheTailOfAHolderThatOnlyStores) {
  const Model model = equal_modules(2);
  const Wiring wiring(model);
  Costs costs = assumed_costs(model);
  for (ModuleCost& module : costs.modules) module.bytes = 1.2e9, module.tail_bytes = 1e9;
  std::vector<NodeSpec> nodes = equal_nodes(6);
  for (NodeId small = 0; small < 3; ++small) {
    for (NodeId node = 0; node < nodes.size(); ++node) nodes[node].memory = node % 3 == small ? 0.5e9 : 1.5e9;
    const Plan plan = plan_placement(model, wiring, costs, nodes, 1, {});
    const std::vector<NodeLoad> loads = assess(model, wiring, costs, nodes, plan, 1, 0).nodes;
    EXPECT_GE(loads[plan.homes[0][1]].bytes, 1e9);
    for (NodeId node = 0; node < nodes.size(); ++node)
      EXPECT_LE(loads[node].bytes, nodes[node].memory) << small;
  }
}

TEST(Placement, SharesTheMostModulesAmongThreeSurveyedNodes) {
  Model model = equal_modules(4096, 32);
  for (ModuleId module = 0; module < 4096; ++module) connect(model, module, (module + 1) % 4096, 4);
  std::array<int, 3> held{};
  for (const Homes& homes : plan_as_surveyed(model, uneven_nodes(3, 2)).homes) {
    for (const NodeId node : homes) ++held.at(node);
  }
  EXPECT_THAT(held, Each(testing::Gt(2400)));
}

TEST(Placement, ChoosesANodeThatDidNotAnswerLast) {
  std::vector<NodeSpec> nodes = uneven_nodes(12, 9);
  nodes[0].conditions = {};
  const Plan plan = plan_as_surveyed(equal_modules(10), nodes, {.fill = Fill::kEven, .most_computing = 10});
  EXPECT_THAT(plan.homes, Each(Each(testing::Ne(0))));
  EXPECT_THAT(plan.members, Each(testing::Ne(0)));
}

TEST(Placement, LeavesOutANodeThatDidNotAnswerEvenIfTheOthersAreOverloaded) {
  const Model model = equal_modules(24, 2'000'000);
  std::vector<NodeSpec> nodes = uneven_nodes(6, 3);
  nodes[2].conditions = {};
  for (const unsigned copies : {1, 2}) {
    const Plan plan = plan_placement(model, Wiring(model), assumed_costs(model), nodes, copies);
    EXPECT_THAT(plan.homes, Each(Each(testing::Ne(2))));
    EXPECT_THAT(plan.members, Each(testing::Ne(2)));
  }
}

TEST(Placement, TakesANodeThatDidNotAnswerForItsMemoryOrItsZone) {
  const Model model = equal_modules(8);
  Costs costs = assumed_costs(model);
  for (ModuleCost& module : costs.modules) module.bytes = 1e9;
  std::vector<NodeSpec> nodes = uneven_nodes(4, 3);
  nodes[2].conditions = {};
  const auto used = [&] { return nodes_in(pairs_of(plan_placement(model, Wiring(model), costs, nodes, 2))); };
  for (NodeSpec& node : nodes) node.memory = 4.5e9;
  EXPECT_THAT(used(), SizeIs(4));
  for (NodeSpec& node : nodes) {
    node.memory = 0;
    node.zone = node.conditions.measured() ? "a" : "b";
  }
  EXPECT_THAT(used(), testing::Contains(2));
}

TEST(Placement, PutsALoopThatMustBeCutOnTheBestNodes) {
  Model model = equal_modules(6, 2'000'000);
  for (ModuleId module = 0; module < 6; ++module) connect(model, module, (module + 1) % 6, 40);
  connect(model, 2, 5, 2);
  connect(model, 5, 2, 2);
  const std::vector<NodeSpec> nodes = uneven_nodes(12, 6.5);
  const Plan plan = plan_as_surveyed(model, nodes, {Fill::kEven});
  for (const ModuleId module : {2, 5}) EXPECT_LT(nodes[plan.homes[module][0]].conditions.round_trip_ms, 1.6);
}

// Fourteen areas each have a loop of reach 6 with one of six nuclei, so two groups have four modules.
TEST(Placement, CutsNoMoreTightLoopsThanTheLoadsAskFor) {
  for (unsigned seed = 0; seed < 4; ++seed) {
    Model model = equal_modules(40);
    for (ModuleId area = 0; area < 14; ++area) {
      connect(model, 6 + area, area % 6, 3);
      connect(model, area % 6, 6 + area, 3);
    }
    std::mt19937 random(seed);
    for (int link = 0; link < 570; ++link) {
      const ModuleId source = random() % 40;
      const ModuleId target = random() % 40;
      connect(model, source, target, 4 + random() % 18);
    }
    const std::vector<NodeSpec> nodes = uneven_nodes(36, 3);
    for (const auto& [cores, fewest] : {std::pair(1.0F, 0), {1.65F, 2}}) {
      const Costs costs{.phases = {{}}, .modules = std::vector(40, ModuleCost{cores, {cores}})};
      const Plan plan =
          plan_placement(model, Wiring(model), costs, nodes, 2, {.one_way_ms = 1, .headroom = true});
      int cut = 0;
      for (ModuleId area = 0; area < 14; ++area) cut += plan.homes[6 + area] != plan.homes[area % 6] ? 1 : 0;
      EXPECT_EQ(cut, fewest) << "seed " << seed << ", cores " << cores;
    }
  }
}

TEST(Placement, ComputesOnNoMoreNodesThanAllowedAndOnTheBest) {
  const std::vector<NodeSpec> nodes = uneven_nodes(12, 12);
  for (const unsigned copies : {1, 2}) {
    for (const std::size_t most : {2, 3, 7, 8, 100}) {
      const Model model = equal_modules(24);
      const Plan plan =
          plan_placement(model, Wiring(model), assumed_costs(model), nodes, copies, {Fill::kEven, 1, most});
      std::set<NodeId> computing;
      for (const Homes& homes : plan.homes) computing.insert(homes.begin(), homes.begin() + copies);
      EXPECT_THAT(computing, SizeIs(std::min<std::size_t>(most / 2 * 2, 12)));
      for (const NodeId node : computing) EXPECT_LT(nodes[node].conditions.round_trip_ms, most + 0.5);
    }
  }
}

TEST(Members, AreNearTheSensorsAndEachOther) {
  std::vector<NodeSpec> nodes = equal_nodes(9);
  for (NodeSpec& node : nodes) node.conditions = {.round_trip_ms = 2, .tail_ms = 3, .from_command_ms = 4};
  for (const NodeId near : {3, 5, 6, 8}) nodes[near].conditions.from_command_ms = 2;
  nodes[5].conditions.tail_ms = 20;
  Model model = equal_modules(1);
  model.modules[0].nodes = {"n0", "n1"};
  EXPECT_THAT(plan_as_surveyed(model, nodes).members, testing::UnorderedElementsAre(3, 6, 8));
}

TEST(Members, AreOnIdleNodesEvenIfThoseAreALittleFurtherAway) {
  std::vector<NodeSpec> nodes = equal_nodes(5);
  for (NodeSpec& node : nodes) node.conditions = {.round_trip_ms = 3, .tail_ms = 4, .from_command_ms = 5};
  for (const NodeId near : {0, 1}) nodes[near].conditions.from_command_ms = 2.8;
  Model model = equal_modules(1);
  model.modules[0].nodes = {"n0", "n1"};
  EXPECT_THAT(plan_as_surveyed(model, nodes).members, testing::UnorderedElementsAre(2, 3, 4));
}

TEST(Placement, GivesTheOddModuleToTheFastPair) {
  for (NodeId fast = 0; fast < 8; ++fast) {
    std::vector<NodeSpec> nodes = equal_nodes(8);
    nodes[fast].speed = 1.4;
    EXPECT_THAT(loads_of(equal_modules(9, 2'000'000), nodes)[fast].computes, SizeIs(3));
  }
}

TEST(Pairing, LeavesNobodyOutWhenAZoneHasHalfTheNodes) {
  std::vector<NodeSpec> nodes = equal_nodes(8);
  for (NodeId node = 0; node < 8; ++node) nodes[node].zone = std::string(1, "aabbcccc"[node]);
  const std::vector<Pair> pairs =
      pair_up(nodes, answering(nodes), std::vector<double>(8), FailureDomains(nodes));
  EXPECT_EQ(pairs.size(), 4);
  EXPECT_EQ(nodes_in(pairs).size(), 8);
}

TEST(Arrangement, CostAfterMovesIsThatOfAFreshCount) {
  const Model model = busy_brain();
  const Wiring wiring(model);
  const std::vector<NodeSpec> nodes = equal_nodes(5);
  const std::vector<double> work(40, 0.1);
  const Costs costs = assumed_costs(model);
  const Problem problem{model, wiring, nodes, work, costs};
  const std::vector<NodeId> all = {0, 1, 2, 3, 4};
  Arrangement arrangement(problem, std::vector(40, Pair{0, 1}), all);
  const DelayPrices prices{std::vector(wiring.links.size(), 0.5), std::vector(40, 3.0)};
  arrangement.set_prices(prices);
  std::mt19937 random(4);
  for (int step = 0; step < 2000; ++step) {
    const NodeId first = random() % 5;
    arrangement.move(step % 40, {first, static_cast<NodeId>((first + 1 + random() % 4) % 5)});
  }
  Arrangement fresh(problem, arrangement.homes(), all);
  fresh.set_prices(prices);
  EXPECT_NEAR(arrangement.cost(), fresh.cost(), 1e-6);
}

}  // namespace
}  // namespace myelin
