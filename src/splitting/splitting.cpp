#include "splitting/splitting.h"

#include <fmt/core.h>

#include <numeric>

#include "base/errors.h"
#include "model/limits.h"
#include "placement/loops.h"
#include "splitting/load_profile.h"

namespace myelin {
namespace {

// What a hop takes besides transit: waking, and the share of a step that has to wait for its spikes.
constexpr double kWakingMs = 0.1;
constexpr double kWaitingShare = 0.3;
// A paced run needs no shorter tick, which leaves it a quarter to spare.
constexpr double kComfortableMs = 0.75;
// More parts cost messages and repeated work, so they must shorten the tick to this share.
constexpr double kWorthwhile = 0.9;

// One way to cut a module.
struct Cutting {
  std::vector<NeuronRange> parts;
  std::vector<double> shares;
  double step_ms = 0;  // of its slowest part
  Cycle loop;          // the tightest among them
  double tick_ms() const { return std::max(step_ms, loop.ratio()); }
};

class Splitter {
 public:
  Splitter(const Model& model, const Costs& costs, const SplitConditions& conditions)
      : model_(model), costs_(costs), conditions_(conditions), inner_(model.modules.size()) {
    for (const NodeSpec& node : conditions.nodes) powers_.push_back(node.power());
    std::ranges::sort(powers_, std::greater());
    for (const Projection& projection : model.projections) {
      if (projection.from.module == projection.to.module) inner_[projection.to.module].push_back(&projection);
    }
  }

  // With all work spread evenly, in the busiest phase.
  double even_ms() const {
    double most = 0;
    for (std::size_t phase = 0; phase < costs_.phases.size(); ++phase) {
      double cores = 0;
      for (const ModuleCost& module : costs_.modules) cores += module.by_phase[phase];
      most = std::max(most, cores);
    }
    return most * conditions_.copies / std::reduce(powers_.begin(), powers_.end());
  }

  Cutting whole(ModuleId module) const {
    return {{{0, model_.modules[module].size()}}, {1}, costs_.modules[module].tick_ms(power_for(1))};
  }

  Cutting into(ModuleId module, std::size_t parts) const {
    return parts == 1 ? whole(module) : into(module, profile_of(module), parts);
  }

  // From the whole module on, each notably faster than the last, until one is fast enough.
  std::vector<Cutting> ladder(ModuleId module, double enough_ms, Verdict& verdict) const {
    std::vector<Cutting> steps{whole(module)};
    if (steps.back().tick_ms() <= enough_ms) return steps;
    const LoadProfile profile = profile_of(module);
    const std::size_t most = model_.modules[module].nodes.empty() ? powers_.size() / conditions_.copies : 1;
    Cutting last = steps.back();
    for (std::size_t parts = 2; parts <= most && last.step_ms > enough_ms; ++parts) {
      last = into(module, profile, parts);
      if (last.tick_ms() < kWorthwhile * steps.back().tick_ms()) steps.push_back(last);
    }
    if (last.loop.ratio() > 1) {
      const auto hops = static_cast<double>(last.loop.edges.size());
      verdict.limit = Verdict::Limit::kLoop;
      verdict.hop_ticks = last.loop.allowance / hops;
      verdict.hop_ms = last.loop.cost / hops;
    } else if (last.step_ms > 1) {
      const bool divides = into(module, profile, model_.modules[module].size()).step_ms <= 1;
      verdict.limit = divides ? Verdict::Limit::kMachines : Verdict::Limit::kCuts;
    }
    return steps;
  }

 private:
  LoadProfile profile_of(ModuleId module) const { return {model_, module, costs_.activity.events}; }

  // Of the least of the best nodes that it takes to give each copy of each part its own.
  double power_for(std::size_t parts) const {
    return powers_[std::min(parts * conditions_.copies, powers_.size()) - 1];
  }

  Cutting into(ModuleId module, const LoadProfile& profile, std::size_t parts) const {
    Cutting cutting{profile.cut(parts)};
    for (const NeuronRange part : cutting.parts) cutting.shares.push_back(profile.share(part));
    const double whole_ms = costs_.modules[module].tick_ms(power_for(cutting.parts.size()));
    cutting.step_ms = whole_ms * std::ranges::max(cutting.shares);
    std::vector<Edge> hops;
    for (const auto [ends, reach] : reaches(module, cutting.parts)) {
      const double waiting_ms = kWaitingShare * whole_ms * cutting.shares[ends.second];
      hops.push_back({ends.first, ends.second, conditions_.one_way_ms + kWakingMs + waiting_ms, 1.0 * reach});
    }
    cutting.loop = critical_cycle(cutting.parts.size(), hops);
    return cutting;
  }

  // By source and target.
  std::map<std::pair<ModuleId, ModuleId>, Tick> reaches(ModuleId module,
                                                        const std::vector<NeuronRange>& parts) const {
    std::map<std::pair<ModuleId, ModuleId>, Tick> least;
    for (const Projection* projection : inner_[module]) {
      for (ModuleId target = 0; target < parts.size(); ++target) {
        const Group targets = clipped(projection->to, parts[target]);
        if (targets.ranges.empty()) continue;
        const Tick reach = reach_of(model_, *projection, targets);
        for (ModuleId source = 0; source < parts.size(); ++source) {
          if (source == target || clipped(projection->from, parts[source]).ranges.empty()) continue;
          Tick& known = least.try_emplace({source, target}, reach).first->second;
          known = std::min(known, reach);
        }
      }
    }
    return least;
  }

  const Model& model_;
  const Costs& costs_;
  const SplitConditions& conditions_;
  std::vector<double> powers_;                         // of the nodes, the best first
  std::vector<std::vector<const Projection*>> inner_;  // by module
};

ModuleCost share_of(ModuleCost cost, double share) {
  cost.cores *= share;
  cost.bytes *= share;
  for (float& cores : cost.by_phase) cores *= static_cast<float>(share);
  return cost;
}

}  // namespace

Splitting choose_parts(const Model& model, const Costs& costs, const SplitConditions& conditions,
                       const SplitRequest& request) {
  MYELIN_CHECK(model.parts.empty());
  const Splitter splitter(model, costs, conditions);
  const double enough_ms = std::max(splitter.even_ms(), conditions.paced ? kComfortableMs : 0);
  std::vector<std::vector<Cutting>> ladders;
  std::vector<Verdict> verdicts;
  // The run goes at the pace of its slowest module, so no other is cut finer than it takes to match that.
  double pace_ms = enough_ms;
  for (ModuleId module = 0; module < model.modules.size(); ++module) {
    Verdict& verdict =
        verdicts.emplace_back(Verdict{.module = module, .whole_ms = splitter.whole(module).step_ms});
    const auto asked = request.parts.contains(module) ? request.parts.at(module) : request.others;
    ladders.push_back(asked ? std::vector{splitter.into(module, *asked)}
                            : splitter.ladder(module, enough_ms, verdict));
    pace_ms = std::max(pace_ms, ladders.back().back().tick_ms());
  }

  Splitting splitting{.costs = {costs.phases, {}, costs.activity}};
  for (Verdict& verdict : verdicts) {
    const Cutting& chosen = *std::ranges::find_if(
        ladders[verdict.module], [&](const Cutting& cutting) { return cutting.tick_ms() <= pace_ms; });
    for (std::size_t part = 0; part < chosen.parts.size(); ++part) {
      splitting.parts.push_back({verdict.module, chosen.parts[part]});
      splitting.costs.modules.push_back(share_of(costs.modules[verdict.module], chosen.shares[part]));
    }
    verdict.parts = chosen.parts.size();
    verdict.tick_ms = chosen.tick_ms();
    if (verdict.parts > 1 || verdict.limit != Verdict::Limit::kNone) splitting.verdicts.push_back(verdict);
  }
  if (splitting.parts.size() > limits::kModules) {
    throw InputError(
        fmt::format("the modules would have {} parts in all, and a run takes {}: ask for fewer with --split",
                    splitting.parts.size(), limits::kModules));
  }
  if (splitting.parts.size() == model.modules.size()) splitting.parts.clear();
  return splitting;
}

}  // namespace myelin
