// 40 regions linked as in the `lab` benchmark, on 40 ordinary machines. A region has few neurons here, but
// its step takes as long as a real one's.
#include <fmt/core.h>

#include "engine/engine.h"
#include "model/load.h"
#include "placement/placement.h"
#include "sim/cluster/scenario.h"

namespace myelin::sim {
namespace {

constexpr int kRegions = 40;
constexpr std::size_t kLinksFromEach = 15;
constexpr NodeId kNodes = 40;
constexpr unsigned kThreads = 7;
// As measured on such machines: 1.1 ms of one thread, or 1.4 ms in all of two or three.
constexpr Nanos kRegionTick = 1100 * kMicrosecond;
constexpr double kCostOfSharing = 1.4 / 1.1;

struct Brain {
  const char* name;
  Nanos tick;
  Tick longest_delay;
};
constexpr std::array kBrains{Brain{"lab", kRegionTick, 20}, Brain{"lab at a tenth", kRegionTick / 10, 20},
                             Brain{"tight", kRegionTick, 2}};

// By source, then target. Each of 14 visual areas has a loop of 2 ms with one of 6 thalamic nuclei. Nothing
// projects to the 2 retinas.
std::vector<std::map<int, Tick>> draw_delays(Random& random, Tick longest) {
  constexpr int kRetinas = 2;
  constexpr int kNuclei = 6;
  constexpr int kAreas = 14;
  std::vector<std::map<int, Tick>> delays(kRegions);
  for (int index = 0; index < kAreas; ++index) {
    const int area = kRetinas + kNuclei + index;
    const int nucleus = kRetinas + index % kNuclei;
    delays[area][nucleus] = delays[nucleus][area] = 2;
  }
  for (int source = 0; source < kRegions; ++source) {
    while (delays[source].size() < kLinksFromEach) {
      const auto target = static_cast<int>(random.between(kRetinas, kRegions - 1));
      if (target != source) delays[source].emplace(target, random.between(2, longest));
    }
  }
  return delays;
}

std::string write_model(Random& random, Tick longest_delay) {
  std::string file = fmt::format("seed = {}\n", random.below(1'000'000));
  for (int region = 0; region < kRegions; ++region) {
    file += fmt::format("[[module]]\nname = 'm{}'\n", region);
    file +=
        "[[module.population]]\nname = 'main'\nsize = 32\ncell = 'IF_curr_exp'\n"
        "params = { i_offset = { uniform = [0.7, 1.6] } }\n";
  }
  for (int source = 0; const auto& targets : draw_delays(random, longest_delay)) {
    for (const auto& [target, delay] : targets) {
      file += fmt::format("[[projection]]\nfrom = 'm{}'\nto = 'm{}'\ndelay = {}\nweight = {}\n", source,
                          target, delay, random.one_of({-0.1, 0.1}));
      file += "connect = { fixed_outdegree = 2 }\n";
    }
    ++source;
  }
  return file +
         "[[sensor]]\nname = 's'\nto = 'm0.main'\nchannels = 4\ngain = 0.4\ndeadline = 5\ndelay = 20\n"
         "[[actuator]]\nname = 'a'\nfrom = 'm39.main'\nchannels = 2\ntau = 30.0\n";
}

// With what a survey would find of it.
NodeSpec surveyed_node(std::uint32_t set, NodeId node) {
  const OrdinaryMachine::Spell spell = OrdinaryMachine(set, node, 0).spell(0);
  const auto round_trip = static_cast<float>(spell.round_trip_ms);
  const std::string name = fmt::format("n{}", node);
  return {.name = name,
          .host = name,
          .threads = kThreads,
          .machine = node,
          .conditions = {.round_trip_ms = round_trip,
                         .tail_ms = 1.7F * round_trip,
                         .stolen = static_cast<float>(spell.stolen),
                         .from_command_ms = round_trip}};
}

}  // namespace

// Three seeds in a row share a set of machines, and each has another brain.
Scenario ordinary_scenario(std::uint64_t seed) {
  const Brain& brain = kBrains[seed % kBrains.size()];
  const auto set = static_cast<std::uint32_t>(seed / kBrains.size());
  Random random(~std::uint64_t{set});
  Scenario scenario{.name = brain.name,
                    .model_file = write_model(random, brain.longest_delay),
                    // The rest of the delay is the machines' own.
                    .wires = {.delay = 50 * kMicrosecond, .jitter = 0, .datagram_loss_chance = 0.001},
                    .speed = {.compute = 20 * kMicrosecond,
                              .step = brain.tick,
                              .compute_threads = kThreads,
                              .cost_of_sharing = kCostOfSharing}};
  Setup setup{.id = random.next() | RunId{1} << 63U, .numerics = kNumericsVersion};
  setup.model = parse_model(scenario.model_file);
  setup.options = {.end = 30'000, .sensor_modes = {SensorMode::kLive}, .ordinary = set};
  for (NodeId node = 0; node < kNodes; ++node) setup.nodes.push_back(surveyed_node(set, node));
  const double cores = static_cast<double>(brain.tick) / kTickLength;
  const Costs costs{.phases = {{}},
                    .modules = std::vector(kRegions, ModuleCost{cores, {static_cast<float>(cores)}})};
  setup.plan =
      plan_placement(setup.model, Wiring(setup.model), costs, setup.nodes, setup.options.copies,
                     {.one_way_ms = static_cast<double>(OrdinaryMachine::kUsualDelay) / kMillisecond});
  scenario.setup = std::make_shared<const Setup>(std::move(setup));
  return scenario;
}

}  // namespace myelin::sim
