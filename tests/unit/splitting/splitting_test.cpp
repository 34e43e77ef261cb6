#include "splitting/splitting.h"

#include <gmock/gmock.h>

#include "base/errors.h"
#include "engine/cells/slot_layout.h"
#include "splitting/load_profile.h"
#include "unit/engine/simulation.h"
#include "unit/placement/networks.h"

namespace myelin {
namespace {

using Limit = Verdict::Limit;

// Sixteen bands of cells that excite each other after that delay.
std::string area(std::string_view name, std::string_view cell = "IF_curr_exp", int delay = 1) {
  return module(name) + population("cells", 262'144, cell) +
         projection(name, name, "{fixed_outdegree = 1000}", 0.01, delay);
}

Costs costs_of(const Model& model, const std::vector<float>& cores) {
  Costs costs{.phases = {{}}};
  for (const float module : cores) costs.modules.push_back({module, {module}, 0, 1e9});
  for (const Projection& projection : model.projections)
    costs.activity.events.push_back(static_cast<float>(4 * projection.synapses()));
  return costs;
}

struct Cluster {
  std::size_t machines = 40;
  double one_way_ms = 0.8;
  bool paced = true;
  SplitRequest request;
  double shared_cores = 0;
};

// On machines of 8 threads, with two copies.
Splitting split(const std::string& text, const std::vector<float>& cores, const Cluster& cluster = {}) {
  Model model = seeded(text);
  const std::vector<NodeSpec> nodes = equal_nodes(cluster.machines, 8);
  Splitting splitting = choose_parts(
      model, costs_of(model, cores),
      {nodes, 2, {.one_way_ms = cluster.one_way_ms}, cluster.paced, cluster.shared_cores}, cluster.request);
  model.parts = splitting.parts;
  check_decoded(model);
  EXPECT_EQ(splitting.costs.modules.size(), model.part_count());
  return splitting;
}

TEST(Splitting, LeavesATinyModuleWholeHoweverABusyMachineHasTimedIt) {
  const Model model =
      seeded(module("a") + population("p", 32, "IF_curr_exp") + module("b") +
             population("p", 32, "IF_curr_exp") + projection("a", "b", "{fixed_outdegree = 4}", 0.5, 20));
  for (const float cores : {0.002F, 0.005F, 0.01F, 0.02F, 0.05F, 0.09F}) {
    const Splitting splitting = choose_parts(model, costs_of(model, {cores, 0.002F}),
                                             {equal_nodes(6, 1), 2, {.one_way_ms = 0.05}, false, 0}, {});
    EXPECT_THAT(splitting.parts, ::testing::IsEmpty()) << cores;
  }
}

TEST(LoadProfile, CutsByWorkAndNotByNeurons) {
  const Model model = seeded(module("m") + population("quiet", 7 * 16'384, "IF_curr_exp") +
                             population("busy", 16'384, "IF_curr_exp") +
                             projection("m.quiet", "m.busy", "{fixed_outdegree = 250}", 0.01, 1));
  const LoadProfile profile(model, 0, costs_of(model, {1}).activity.events);
  const std::vector<NeuronRange> parts = profile.cut(2);
  EXPECT_EQ(parts.back().size(), 16'384);
  EXPECT_NEAR(profile.share(parts.front()) + profile.share(parts.back()), 1, 1e-9);
}

TEST(LoadProfile, SharesOutAFewCellsWithVeryManyInputs) {
  for (const char* delay : {"1", "{uniform = [1, 6]}"}) {
    const Model model = seeded(module("m") + population("many", 1'000'000, "IF_curr_exp") +
                               population("few", 5000, "IF_curr_exp") +
                               projection("m.many", "m.few", "{probability = 0.1}", 0.01, delay));
    const LoadProfile profile(model, 0, std::vector{20.0F * 500'000'000});
    for (const NeuronRange part : profile.cut(3)) EXPECT_LT(profile.share(part), 0.45) << delay;
  }
}

TEST(LoadProfile, ChargesAStripToEveryPartThatHoldsSomeOfIt) {
  const Model model = seeded(module("m") + population("cells", 1000, "IF_curr_exp") +
                             projection("m", "m", "{fixed_outdegree = 100000}", 0.01, 1));
  const LoadProfile profile(model, 0, costs_of(model, {1}).activity.events);
  for (const NeuronRange part : profile.cut(2)) EXPECT_GT(profile.share(part), 0.99);
}

TEST(LoadProfile, ChargesEveryPartForLookingUpTheSpikesOfASparseModule) {
  const Model model = seeded(module("m") + population("cells", 1'000'000, "IF_curr_exp") +
                             projection("m", "m", "{fixed_indegree = 5}", 0.01, 1));
  const LoadProfile profile(model, 0, std::vector{20.0F * 5'000'000});
  double all = 0;
  for (const NeuronRange part : profile.cut(3)) all += profile.share(part);
  EXPECT_GT(all, 1.5);
}

// Its synapses are drawn for four bands at a time, which narrower slices would have to share.
TEST(APartOfALargeModule, HasSlicesAsWideAsTheWholeOnes) {
  const Model model = seeded(module("m") + population("cells", 1'500'000, "IF_curr_exp"));
  const engine::SlotLayout whole(model.modules[0]);
  for (const NeuronId cells : {750'000, 500'000, 375'000, 300'000})
    EXPECT_EQ(engine::SlotLayout(model.modules[0], {0, cells}).cut(16).front().size(),
              whole.cut(16).front().size())
        << cells;
}

TEST(Splitting, LeavesWholeWhatOneMachineCanDo) {
  const Splitting splitting = split(area("a") + area("b"), {5, 0.1F});
  EXPECT_TRUE(splitting.parts.empty());
  EXPECT_TRUE(splitting.verdicts.empty());
}

TEST(Splitting, TakesTheFewestPartsThatLeaveTimeToSpare) {
  const Splitting splitting = split(area("a") + area("b", "IF_curr_exp", 3), {1, 14});
  ASSERT_EQ(splitting.verdicts.size(), 1);
  EXPECT_EQ(splitting.verdicts[0].module, 1);
  EXPECT_EQ(splitting.verdicts[0].parts, 4);
  EXPECT_EQ(splitting.verdicts[0].limit, Limit::kNone);
  // A quarter, and the spikes that each part has to look up.
  EXPECT_NEAR(splitting.costs.modules[2].cores, 3.7, 0.1);
}

TEST(Splitting, KeepsAModuleWholeIfItsPartsWouldWaitLongerThanItComputes) {
  const Splitting splitting = split(area("a", "Izhikevich"), {9});
  EXPECT_TRUE(splitting.parts.empty());
  ASSERT_EQ(splitting.verdicts.size(), 1);
  EXPECT_EQ(splitting.verdicts[0].limit, Limit::kLoop);
  EXPECT_EQ(splitting.verdicts[0].hop_ticks, 1);
  EXPECT_GT(splitting.verdicts[0].hop_ms, 1);
  // Either cure works.
  EXPECT_EQ(split(area("a", "Izhikevich", 2), {9}).parts.size(), 2);
  EXPECT_TRUE(split(area("a", "Izhikevich"), {12}).parts.empty());
  EXPECT_EQ(split(area("a", "Izhikevich"), {12}, {.one_way_ms = 0.05}).parts.size(), 3);
}

TEST(Splitting, ShortensATickThatCannotReachRealTimeAndCutsOthersNoFiner) {
  const Splitting splitting = split(area("a", "Izhikevich") + area("b"), {40, 8.5});
  ASSERT_EQ(splitting.verdicts.size(), 1);
  EXPECT_EQ(splitting.verdicts[0].parts, 8);
  // A hop of 1 ms has to hold a part's whole step, the way between machines, and the other parts' messages.
  const auto others = static_cast<double>(splitting.verdicts[0].parts - 1);
  EXPECT_NEAR(splitting.verdicts[0].tick_ms, splitting.costs.modules[0].tick_ms(8) + 0.9 + 0.09 * others,
              0.005);
  EXPECT_NEAR(splitting.verdicts[0].tick_ms, 2.65, 0.05);
}

TEST(Splitting, CutsBetweenLayersRatherThanThroughALoop) {
  std::string text = module("m");
  for (const auto& [name, size] : {std::pair("a", 70'000), {"b", 61'072}})
    text += population(name, size, "IF_curr_exp");
  for (const auto& [from, to] : {std::pair("m.a", "m.a"), {"m.a", "m.b"}, {"m.b", "m.b"}})
    text += projection(
        from, to, from == std::string(to) ? "{fixed_outdegree = 2000}" : "{fixed_outdegree = 1}", 0.01, 1);
  const Splitting splitting = split(text, {9});
  ASSERT_EQ(splitting.parts.size(), 2);
  EXPECT_EQ(splitting.parts[0].neurons.size(), 70'000);
}

TEST(Splitting, GivesTheFloorThatALoopOrTheWorkSets) {
  EXPECT_EQ(split(area("a"), {5}).floor_s, 1);
  const Splitting looped = split(area("a", "Izhikevich"), {40});
  EXPECT_LE(looped.floor_s, looped.verdicts.at(0).tick_ms);
  EXPECT_GT(looped.floor_s, 2);
  // Two copies of 60 cores on 32 threads.
  const std::string many = area("a") + area("b") + area("c") + area("d") + area("e") + area("f");
  EXPECT_NEAR(split(many, std::vector(6, 10.0F), {.machines = 4}).floor_s, 3.75 / 0.82, 0.01);
}

TEST(Splitting, KeepsSpikesOffTheNetworkIfTheyAreTooManyForIt) {
  const Model model =
      seeded(module("m") + population("a", 131'072, "IF_curr_exp") + population("b", 131'072, "IF_curr_exp") +
             projection("m.a", "m.a", "{fixed_outdegree = 1000}", 0.01, 1) +
             projection("m.a", "m.b", "{fixed_outdegree = 1000}", 0.01, 1));
  const std::vector<NodeSpec> nodes = equal_nodes(40, 8);
  const auto parts_at = [&](float spikes_in_second) {
    Costs costs = costs_of(model, {8});
    costs.activity.spikes = {{spikes_in_second, 0}};
    return choose_parts(model, costs, {nodes}, {}).parts.size();
  };
  EXPECT_EQ(parts_at(1e6), 2);
  EXPECT_EQ(parts_at(3e7), 0);
}

TEST(Splitting, GainsNothingWhenAllMachinesAreFullAnyway) {
  EXPECT_TRUE(split(area("a") + area("b"), {20, 20}, {.machines = 4}).parts.empty());
}

TEST(Splitting, IsNotPutOffByABurstInOtherModules) {
  const Model model = seeded(area("steady", "IF_curr_exp", 3) + area("bursting"));
  Costs costs = costs_of(model, {16, 1});
  costs.phases = {{0, 0.99}, {100, 0.01}};
  costs.modules[0].by_phase.push_back(16);
  costs.modules[1].by_phase.push_back(2000);
  const std::vector<NodeSpec> nodes = equal_nodes(40, 8);
  const std::vector<Verdict> verdicts = choose_parts(model, costs, {nodes}, {}).verdicts;
  ASSERT_EQ(verdicts.size(), 2);
  EXPECT_EQ(split(area("steady", "IF_curr_exp", 3), {16}).verdicts.at(0).parts, 4);
  EXPECT_EQ(verdicts[0].parts, 6);
  // More would shorten the burst, and leave no time to spare between bursts.
  EXPECT_EQ(verdicts[1].parts, 8);
}

TEST(Splitting, CutsWhatNoNodeHasTheMemoryFor) {
  const Model model = seeded(area("a", "Izhikevich"));
  std::vector<NodeSpec> nodes = equal_nodes(8, 8);
  for (NodeSpec& node : nodes) node.memory = 4e8;
  EXPECT_EQ(choose_parts(model, costs_of(model, {0.1F}), {nodes}, {}).parts.size(), 3);
}

TEST(Splitting, TakesNoPartsThatLeaveAnotherModuleNoRoom) {
  const Model model = seeded(area("a") + area("b"));
  const Costs costs = costs_of(model, {0.1F, 12});
  std::vector<NodeSpec> nodes = equal_nodes(4, 8);
  const SplitConditions conditions{nodes, 2, {.one_way_ms = 0}};
  EXPECT_EQ(choose_parts(model, costs, conditions, {}).parts.size(), 1 + 2);
  for (NodeSpec& node : nodes) node.memory = 1.3e9;
  EXPECT_TRUE(choose_parts(model, costs, conditions, {}).parts.empty());
}

TEST(Splitting, GoesOnUnpacedUntilTheWorkIsEven) {
  const Cluster local{.machines = 8, .one_way_ms = 0, .paced = false};
  EXPECT_EQ(split(area("a"), {16}, local).parts.size(), 4);
}

TEST(Splitting, CutsOverLocalNodesOnlyIfTheMachineHasCoresForTheParts) {
  Cluster local{.machines = 8, .one_way_ms = 0, .paced = false, .shared_cores = 16};
  EXPECT_TRUE(split(area("a"), {16}, local).parts.empty());
  local.shared_cores = 64;
  EXPECT_EQ(split(area("a"), {16}, local).parts.size(), 4);
}

TEST(Splitting, LeavesWholeAModuleThatIsNotWhatHoldsTheRunBack) {
  const std::string loop = projection("b", "c", "{fixed_outdegree = 1}", 0.01, 1) +
                           projection("c", "b", "{fixed_outdegree = 1}", 0.01, 1);
  const std::string apart = area("b", "Izhikevich").insert(module("b").size(), "nodes = ['n0', 'n1']\n") +
                            area("c", "Izhikevich").insert(module("c").size(), "nodes = ['n2', 'n3']\n");
  const Cluster far{.one_way_ms = 1.5};
  EXPECT_EQ(split(area("a", "IF_curr_exp", 3) + apart, {7, 1, 1}, far).parts.size(), 2 + 2);
  EXPECT_TRUE(split(area("a", "IF_curr_exp", 3) + apart + loop, {7, 1, 1}, far).parts.empty());
}

TEST(Splitting, CutsForARareBurstOnlyIfTheRunIsPaced) {
  const Model model = seeded(area("a") + area("b") + area("c"));
  Costs costs = costs_of(model, {2, 2, 2});
  costs.phases = {{0, 0.98}, {100, 0.02}};
  for (ModuleCost& module : costs.modules) module.by_phase.push_back(2);
  costs.modules[0].by_phase[1] = 7.5;
  const std::vector<NodeSpec> nodes = equal_nodes(6, 8);
  EXPECT_EQ(choose_parts(model, costs, {nodes, 2, {.one_way_ms = 0}, true}, {}).parts.size(), 4);
  EXPECT_TRUE(choose_parts(model, costs, {nodes, 2, {.one_way_ms = 0}, false}, {}).parts.empty());
}

TEST(Splitting, NeverDividesAnActuatorOrMovesAPinnedModule) {
  const std::string actuator = "[[actuator]]\nname = 'x'\nfrom = 'a'\nchannels = 2\ntau = 5\n";
  const Splitting read = split(area("a") + actuator, {20});
  EXPECT_TRUE(read.parts.empty());
  EXPECT_EQ(read.verdicts.at(0).limit, Limit::kCuts);
  std::string pinned = area("a", "IF_curr_exp", 3);
  pinned.insert(module("a").size(), "nodes = ['n1']\n");
  EXPECT_EQ(split(pinned, {20}).verdicts.at(0).limit, Limit::kMachines);
}

TEST(Splitting, DoesAsItIsAskedAsFarAsThereAreNeurons) {
  const std::string text = area("a") + area("b") + module("c") + integrator("cells", 2);
  const Splitting splitting = split(text, {0.1F, 20, 0.1F}, {.request = {{{1, 1}}, 5}});
  EXPECT_EQ(splitting.parts.size(), 5 + 1 + 2);
}

}  // namespace
}  // namespace myelin
