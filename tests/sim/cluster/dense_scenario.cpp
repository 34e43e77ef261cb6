#include "sim/cluster/dense_scenario.h"

#include <fmt/core.h>

namespace myelin::sim {

std::string dense_additions(Random& random, const Model& model, bool lab_timing) {
  std::string text;
  std::vector<std::string> names;
  for (const ModuleSpec& module : model.modules) {
    if (module.name.starts_with('m')) names.push_back(module.name);
  }
  while (names.size() < 7) {
    text += fmt::format(
        "[[module]]\nname = '{}'\n[[module.population]]\nname = 'main'\nsize = 8\ncell = 'IF_curr_exp'\n"
        "params = {{ i_offset = {{ uniform = [0.7, 1.2] }} }}\n",
        names.emplace_back(fmt::format("d{}", names.size())));
  }
  for (const std::string& source : names) {
    for (const std::string& target : names) {
      const Tick delay = random.chance(0.3) ? random.between(lab_timing ? 2 : 1, 4) : random.spread(6, 40);
      text += fmt::format(
          "[[projection]]\nfrom = '{}.main'\nto = '{}.main'\nconnect = {{ fixed_outdegree = 1 }}\n"
          "weight = {}\ndelay = {}\n",
          source, target, random.one_of({0.1, -0.1}), delay);
    }
  }
  for (int sensor = 0; sensor < 3 && !lab_timing; ++sensor) {
    text +=
        fmt::format("[[sensor]]\nname = 'like{}'\nto = '{}.main'\ngain = 0.001\ndeadline = 3\ndelay = 15\n",
                    sensor, random.pick(names));
  }
  return text;
}

void spread_densely(Random& random, Setup& setup) {
  const NodeId pairs = std::min<NodeId>(setup.model.part_count(), random.between(5, 7));
  setup.nodes.resize(2 * pairs + random.between(1, 3));
  for (NodeId node = 0; node < setup.nodes.size(); ++node) {
    const std::string name = fmt::format("n{}", node);
    setup.nodes[node] = {.name = name, .host = name, .threads = 2, .machine = node};
  }
  for (ModuleId module = 0; Homes & homes : setup.plan.homes) {
    const NodeId first = module++ % pairs * 2;
    homes = {first, first + 1};
  }
  setup.plan.members = {0, 3, 2 * pairs};
  setup.plan.departures = 1;
  setup.plan.crowded = true;
  setup.plan.relayed = random.chance(0.9);
  setup.plan.one_sided = setup.options.copies == 2 && (!setup.plan.relayed || random.chance(0.5));
  if (random.chance(0.3)) setup.options.arms = {random.one_of({"relays", "sides"}), 200, 0, random.next()};
}

}  // namespace myelin::sim
