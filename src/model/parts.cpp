#include "model/parts.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"
#include "model/limits.h"

namespace myelin {

std::string Model::part_name(ModuleId id) const {
  const auto [module, neurons] = part(id);
  const std::string& name = modules[module].name;
  if (neurons.size() == modules[module].size()) return name;
  return fmt::format("{}[{}:{}]", name, neurons.first, neurons.last);
}

PartIds parts_of(const Model& model, ModuleId module) {
  if (model.parts.empty()) return {module, module + 1};
  const auto found = std::ranges::equal_range(model.parts, module, {}, &Part::module);
  const auto id_of = [&](auto part) { return static_cast<ModuleId>(part - model.parts.begin()); };
  return {id_of(found.begin()), id_of(found.end())};
}

std::vector<ModuleId> parts_of(const Model& model, std::span<const ModuleId> modules) {
  std::vector<ModuleId> parts;
  for (const ModuleId module : modules) std::ranges::copy(parts_of(model, module), std::back_inserter(parts));
  return parts;
}

std::vector<Share> shares_of(const Model& model, const Group& group) {
  std::vector<Share> shares;
  for (const ModuleId part : parts_of(model, group.module)) {
    Group within = clipped(group, model.part(part).neurons);
    if (!within.ranges.empty()) shares.push_back({part, std::move(within)});
  }
  return shares;
}

Group clipped(const Group& group, NeuronRange neurons) {
  Group within{group.module};
  for (const NeuronRange& range : group.ranges) {
    const NeuronRange both{std::max(range.first, neurons.first), std::min(range.last, neurons.last)};
    if (both.first < both.last) within.ranges.push_back(both);
  }
  return within;
}

ModuleId part_of(const Model& model, const Actuator& actuator) {
  return shares_of(model, actuator.from).front().part;
}

std::vector<NeuronRange> inseparable_neurons(const Model& model, ModuleId module) {
  std::vector<NeuronRange> ranges;
  const auto join = [&](const Group& one, const Group& other) {
    ranges.push_back({std::min(one.ranges.front().first, other.ranges.front().first),
                      std::max(one.ranges.back().last, other.ranges.back().last)});
  };
  for (const Actuator& actuator : model.actuators) {
    if (actuator.from.module == module) join(actuator.from, actuator.from);
  }
  const std::uint32_t steps = model.modules[module].steps;
  if (steps == 1) return ranges;
  for (const Projection& projection : model.projections) {
    if (projection.to.module != module) continue;
    if (projection.min_delay < steps) join(projection.from, projection.to);
    const Modulator* spikes = projection.modulating_spikes();
    if (spikes != nullptr && spikes->delay < steps) join(spikes->from, projection.to);
  }
  return ranges;
}

void check_parts(const Model& model) {
  if (model.parts.empty()) return;
  MYELIN_WELL_FORMED(model.parts.size() <= limits::kModules);
  ModuleId module = 0;
  NeuronId next = 0;
  for (const Part& part : model.parts) {
    MYELIN_WELL_FORMED(module < model.modules.size() && part.module == module && part.neurons.first == next);
    MYELIN_WELL_FORMED(part.neurons.last > next && part.neurons.last <= model.modules[module].size());
    next = part.neurons.last % model.modules[module].size();
    if (next == 0) ++module;
  }
  MYELIN_WELL_FORMED(module == model.modules.size());
  for (const Actuator& actuator : model.actuators)
    MYELIN_WELL_FORMED(shares_of(model, actuator.from).size() == 1);
  const auto check_uncut = [&](const Group& from, const Group& to, Step delay) {
    if (delay >= model.steps_of(to)) return;
    const std::vector<Share> sources = shares_of(model, from);
    const std::vector<Share> targets = shares_of(model, to);
    MYELIN_WELL_FORMED(sources.size() == 1 && targets.size() == 1 && sources[0].part == targets[0].part);
  };
  model.projections.for_each([&](const Projection& projection) {
    check_uncut(projection.from, projection.to, projection.min_delay);
    if (const Modulator* spikes = projection.modulating_spikes())
      check_uncut(spikes->from, projection.to, spikes->delay);
  });
}

}  // namespace myelin
