#include "sim/cluster/burst_scenario.h"

#include <fmt/format.h>

#include <map>

#include "engine/engine.h"
#include "model/load.h"

namespace myelin::sim {
namespace {

constexpr NodeId kSpares = 2;
constexpr Tick kBurstTicks = 110;
constexpr double kCalmLoad = 0.5;
constexpr std::array kTroubles{"sound", "slow", "very slow", "lost", "slow and lost"};

// Each module has a loop of 2 ms with a neighbour on its machines, and longer links to many others.
std::string lab_like_model(Random& random, ModuleId on_a_node) {
  const ModuleId modules = kMirrorPairs * on_a_node;
  const Tick from = random.between(800, 1100);
  std::string text =
      "sensor = [{name = 'range', to = 'm0', channels = 2, gain = 0.1, deadline = 5, delay = 20}]\n";
  for (ModuleId module = 0; module < modules; ++module) {
    text += fmt::format(
        "[[module]]\nname = 'm{0}'\npopulation = [{{name = 'rest', size = 4000, cell = 'IF_curr_exp'}},\n"
        "{{name = 'out', size = 4, cell = 'IF_curr_exp', params = {{i_offset = 1.5}}}},\n"
        "{{name = 'driven', size = {1}, cell = 'IF_curr_exp', params = {{tau_refrac = 0}}}}]\n"
        "[[stimulus]]\nto = 'm{0}.driven[0:1]'\ncurrent = 100\n"
        "[[stimulus]]\nto = 'm{0}.driven'\ncurrent = 100\nstart = {2}\nstop = {3}\n"
        "[[projection]]\nfrom = 'm{0}.driven'\nto = 'm{0}.rest'\nconnect = {{fixed_outdegree = 100}}\nweight "
        "= 0.001\ndelay = 1\n",
        module, kSurge, from, from + kBurstTicks);
    std::map<ModuleId, std::int64_t> delays;
    if (const ModuleId place = module % on_a_node; (place ^ 1U) < on_a_node)
      delays[module - place + (place ^ 1U)] = 2;
    while (delays.size() < 8) {
      if (const ModuleId target = random.below(modules); target != module)
        delays.try_emplace(target, random.between(2, 20));
    }
    for (const auto& [target, delay] : delays) {
      text += fmt::format(
          "[[projection]]\nfrom = 'm{}.out'\nto = 'm{}.out'\nconnect = {{fixed_outdegree = 1}}\n"
          "weight = 0.1\ndelay = {}\n",
          module, target, delay);
    }
  }
  return text;
}

}  // namespace

Scenario burst_scenario(std::uint64_t seed) {
  Random random(~seed);
  const ModuleId on_a_node = seed / kTroubles.size() % 2 == 0 ? 3 : 8;
  Scenario scenario{.name = kTroubles[seed % kTroubles.size()],
                    .model_file = lab_like_model(random, on_a_node)};
  Setup setup{.id = random.next() | RunId{1} << 63U,
              .numerics = kNumericsVersion,
              .model = parse_model(scenario.model_file)};
  setup.options = {.end = 30'000, .sensor_modes = {SensorMode::kLive}, .reserves = true};
  // One thread stands for several that share each tick.
  for (NodeId node = 0; node < 2 * kMirrorPairs + kSpares; ++node) {
    const std::string name = fmt::format("n{}", node);
    setup.nodes.push_back({.name = name, .host = name, .threads = 1, .machine = node});
  }
  for (ModuleId module = 0; module < setup.model.part_count(); ++module)
    setup.plan.homes.push_back({module / on_a_node * 2, module / on_a_node * 2 + 1});
  setup.plan.work.assign(setup.model.part_count(), kCalmLoad / on_a_node);
  setup.plan.bytes.assign(setup.model.part_count(), 3e6);
  setup.plan.members = {0, 2 * kMirrorPairs, 2 * kMirrorPairs + 1};
  setup.plan.one_way_ms = 1.4;
  setup.plan.crowded = seed / 5 % 2 == 1;
  scenario.setup = std::make_shared<const Setup>(std::move(setup));
  // A node's checkpoints take 0.3 s in all to send, as those of three full regions do.
  scenario.wires = {.delay = 800 * kMicrosecond,
                    .jitter = 1200 * kMicrosecond,
                    .bulk_per_kilobyte = 6 * kMillisecond / on_a_node,
                    .buffer = 4 << 10,
                    .datagram_loss_chance = 0.001};
  scenario.speed = {.compute = 2 * kMicrosecond,
                    .step = static_cast<Nanos>(kCalmLoad * kTickLength / on_a_node),
                    .compute_threads = 1};
  return scenario;
}

}  // namespace myelin::sim
