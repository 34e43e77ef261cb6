#include "splitting/cutter.h"

#include <numeric>

#include "placement/delays.h"
#include "placement/problem.h"
#include "protocol/batch.h"

namespace myelin {
namespace {

// Parts in a loop pass every hold-up on to each other, so others are better even if they are this much
// slower.
constexpr double kLoopPenalty = 1.2;

}  // namespace

Cutter::Cutter(const Model& model, const Costs& costs, const SplitConditions& conditions)
    : model_(model),
      costs_(costs),
      conditions_(conditions),
      one_way_ms_(conditions.options.one_way_ms - first_side_gain_ms(conditions.nodes)),
      inner_(model.modules.size()) {
  std::vector<double> memories;
  for (const NodeId id : answering(conditions.nodes)) {
    const NodeSpec& node = conditions.nodes[id];
    powers_.push_back(node.power());
    memories.push_back(node.memory);
  }
  std::ranges::sort(powers_, std::greater());
  powers_.resize(std::min(powers_.size(), conditions.options.most_computing));
  std::ranges::sort(memories);
  memory_ = memories[memories.size() / 2];
  for (const Projection& projection : model.projections) {
    const Modulator* modulator = projection.modulating_spikes();
    const bool modulates_itself = modulator != nullptr && modulator->from.module == projection.to.module;
    if (projection.from.module == projection.to.module || modulates_itself)
      inner_[projection.to.module].push_back(&projection);
  }
}

double Cutter::power_of_a_copy() const {
  return std::reduce(powers_.begin(), powers_.end()) / conditions_.copies;
}

std::size_t Cutter::most_parts(ModuleId module) const {
  return model_.modules[module].nodes.empty() ? std::min(kMostParts, powers_.size() / conditions_.copies) : 1;
}

// Of the least of the best nodes that it takes to give each copy of each part its own.
double Cutter::power_for(std::size_t parts) const {
  return powers_[std::min(parts * conditions_.copies, powers_.size()) - 1];
}

Cutting Cutter::whole(ModuleId module) const {
  return {{{0, model_.modules[module].size()}}, {1}, {1}, costs_.modules[module].tick_ms(power_for(1))};
}

Cutting Cutter::fewest(ModuleId module) const {
  const double bytes = costs_.modules[module].bytes;
  if (memory_ == 0 || bytes <= memory_) return whole(module);
  const LoadProfile profile = profile_of(module);
  for (std::size_t parts = 2; parts <= most_parts(module); ++parts) {
    Cutting cutting = into(module, profile, parts);
    if (bytes * std::ranges::max(cutting.memory_shares) <= memory_) return cutting;
  }
  return whole(module);
}

Cutting Cutter::into(ModuleId module, std::size_t parts) const {
  return parts == 1 ? whole(module) : into(module, profile_of(module), parts);
}

Cutting Cutter::into(ModuleId module, const LoadProfile& profile, std::size_t parts) const {
  Cutting even = weighed(module, profile, {profile.cut(parts)});
  if (even.loop.edges.empty()) return even;
  Cutting open = weighed(module, profile, {profile.without_loops().cut(parts)});
  return open.parts.size() == parts && open.tick_ms() < kLoopPenalty * even.tick_ms() ? open : even;
}

Cutting Cutter::as_in(ModuleId module, const std::vector<Part>& parts) const {
  Cutting cutting;
  for (const Part& part : std::ranges::equal_range(parts, module, {}, &Part::module))
    cutting.parts.push_back(part.neurons);
  return cutting.parts.size() == 1 ? whole(module) : weighed(module, profile_of(module), cutting);
}

Cutting Cutter::weighed(ModuleId module, const LoadProfile& profile, Cutting cutting) const {
  for (const NeuronRange part : cutting.parts) {
    cutting.shares.push_back(profile.share(part));
    cutting.memory_shares.push_back(profile.memory_share(part));
  }
  const double whole_ms = costs_.modules[module].part(1, 1).tick_ms(power_for(cutting.parts.size()));
  cutting.step_ms = whole_ms * std::ranges::max(cutting.shares);
  const auto links = reaches(module, cutting.parts);
  std::vector<double> messages(cutting.parts.size());
  for (const auto& [ends, reach] : links) {
    for (const ModuleId part : {ends.first, ends.second}) messages[part] += 1.0 / batch_ticks(reach);
  }
  std::vector<Edge> hops;
  for (const auto& [ends, reach] : links) {
    const auto [source, target] = ends;
    const double cost = one_way_ms_ + kWakeMs + whole_ms * cutting.shares[source] +
                        kQueueMs * (messages[source] + messages[target]) / 2;
    hops.push_back({source, target, cost, static_cast<double>(reach)});
  }
  cutting.loop = critical_cycle(cutting.parts.size(), hops);
  for (const Edge& hop : cutting.loop.edges) cutting.loop_steps_ms += whole_ms * cutting.shares[hop.from];
  return cutting;
}

Cutter::Reaches Cutter::reaches(ModuleId module, const std::vector<NeuronRange>& parts) const {
  Reaches least;
  const auto join = [&](const Group& from, ModuleId target, Tick reach) {
    for (ModuleId source = 0; source < parts.size() && from.module == module; ++source) {
      if (source == target || clipped(from, parts[source]).ranges.empty()) continue;
      Tick& known = least.try_emplace({source, target}, reach).first->second;
      known = std::min(known, reach);
    }
  };
  for (const Projection* projection : inner_[module]) {
    for (ModuleId target = 0; target < parts.size(); ++target) {
      const Group targets = clipped(projection->to, parts[target]);
      if (targets.ranges.empty()) continue;
      join(projection->from, target, reach_of(model_, *projection, targets));
      if (const Modulator* modulator = projection->modulating_spikes())
        join(modulator->from, target, modulator->delay / model_.modules[module].steps);
    }
  }
  return least;
}

}  // namespace myelin
