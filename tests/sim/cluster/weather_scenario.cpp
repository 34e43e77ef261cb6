#include "sim/cluster/weather_scenario.h"

#include <fmt/format.h>

#include <map>

#include "engine/engine.h"
#include "model/load.h"

namespace myelin::sim {
namespace {

constexpr NodeId kSparesInWeather = 5;
constexpr ModuleId kModulesOnANode = 3;
constexpr std::uint64_t kFirstCrowdedSeed = 1000;
constexpr std::uint64_t kFirstSeedWithCutLoops = 2000;
constexpr std::uint64_t kFirstSeedWithTightHosts = 3000;
constexpr std::array kWeathers{"unsettled", "calm", "unsettled", "both twins", "unsettled", "all bad"};

using Tie = std::function<bool(ModuleId, ModuleId)>;

// Two of each node's modules.
bool are_tied_within_a_node(ModuleId one, ModuleId other) {
  return one / kModulesOnANode == other / kModulesOnANode &&
         one % kModulesOnANode + other % kModulesOnANode == 1;
}

// The first three nodes each have a nucleus and two of its areas. The fourth has a further area of the first
// nucleus, and the fifth one of the second.
bool are_tied_across_nodes(ModuleId one, ModuleId other) {
  const auto nucleus_of = [](ModuleId area) -> ModuleId {
    return area < 9 ? round_down(area, kModulesOnANode) : area == 9 ? 0 : area == 12 ? 3 : area;
  };
  return nucleus_of(one) == other || nucleus_of(other) == one;
}

// Tied modules form a loop of 2 ms, and longer links join all.
std::string brain_with_short_loops(Random& random, ModuleId modules, const Tie& are_tied) {
  std::string text =
      "sensor = [{name = 'range', to = 'm0', channels = 2, gain = 0.1, deadline = 5, delay = 20}]\n";
  for (ModuleId source = 0; source < modules; ++source) {
    text += fmt::format(
        "[[module]]\nname = 'm{}'\npopulation = [{{name = 'rest', size = 3000, cell = 'IF_curr_exp'}},\n"
        "{{name = 'out', size = 4, cell = 'IF_curr_exp', params = {{i_offset = 1.5}}}}]\n",
        source);
    for (ModuleId target = 0; target < modules; ++target) {
      const bool in_loop = are_tied(source, target);
      if (target == source || !(in_loop || random.chance(0.4))) continue;
      text += fmt::format(
          "[[projection]]\nfrom = 'm{}.out'\nto = 'm{}.out'\nconnect = {{fixed_outdegree = 1}}\n"
          "weight = 0.1\ndelay = {}\n",
          source, target, in_loop ? 2 : random.between(3, 20));
    }
  }
  return text;
}

}  // namespace

Scenario weather_scenario(std::uint64_t seed) {
  Random random(~seed);
  const bool is_crowded = seed >= kFirstCrowdedSeed;
  const bool has_tight_hosts = seed >= kFirstSeedWithTightHosts;
  const bool has_cut_loops = seed >= kFirstSeedWithCutLoops && !has_tight_hosts;
  const bool is_full = has_cut_loops ? seed % 2 == 0 : !is_crowded && seed / kWeathers.size() % 2 == 0;
  const double load = has_tight_hosts ? 0.33 : is_full ? 0.65 : 0.45;
  const NodeId pairs = has_cut_loops ? 7 : kPairsInWeather;
  Scenario scenario{
      .name = has_tight_hosts ? "tight hosts"
              : has_cut_loops ? "long hops"
              : is_crowded    ? "crowded"
                              : kWeathers[seed % kWeathers.size()],
      .model_file = brain_with_short_loops(random, pairs * kModulesOnANode,
                                           has_cut_loops ? are_tied_across_nodes : are_tied_within_a_node)};
  Setup setup{.id = random.next() | RunId{1} << 63U,
              .numerics = kNumericsVersion,
              .model = parse_model(scenario.model_file),
              .options = {.end = 1'000'000, .sensor_modes = {SensorMode::kLive}, .reserves = true}};
  while (setup.nodes.size() < 2 * pairs + kSparesInWeather) {
    const auto node = static_cast<NodeId>(setup.nodes.size());
    setup.nodes.push_back(
        {.name = fmt::format("n{}", node), .host = fmt::format("h{}", node), .machine = node});
  }
  const ModuleId modules = setup.model.part_count();
  const NodeId spare = 2 * pairs;
  setup.plan = {.work = std::vector(modules, load / kModulesOnANode),
                .members = {spare, static_cast<NodeId>(spare + 1), static_cast<NodeId>(spare + 2)},
                .bytes = std::vector(modules, 3e6),
                .one_way_ms = 1,
                .departures = has_cut_loops || has_tight_hosts ? 3U : 1U};
  for (NodeId first = 0; first < 2 * pairs; first += 2)
    setup.plan.homes.insert(setup.plan.homes.end(), kModulesOnANode, {first, first + 1});
  scenario.setup = std::make_shared<const Setup>(std::move(setup));
  // A node's states take about 0.3 s to send, as those of three full regions do.
  scenario.wires = {.delay = 700 * kMicrosecond,
                    .jitter = 600 * kMicrosecond,
                    .bulk_per_kilobyte = 2 * kMillisecond,
                    .buffer = 4 << 10,
                    .datagram_loss_chance = 0.001};
  if (has_cut_loops || has_tight_hosts) scenario.wires.delay = 1000 * kMicrosecond;
  scenario.speed = {.compute = 2 * kMicrosecond,
                    .step = static_cast<Nanos>(load * kTickLength / kModulesOnANode),
                    .compute_threads = 1};
  return scenario;
}

}  // namespace myelin::sim
