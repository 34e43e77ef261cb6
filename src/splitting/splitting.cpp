#include "splitting/splitting.h"

#include <fmt/core.h>

#include <cmath>
#include <numeric>

#include "base/errors.h"
#include "model/limits.h"
#include "placement/loops.h"
#include "placement/problem.h"
#include "protocol/batch.h"
#include "splitting/load_profile.h"

namespace myelin {
namespace {

// A paced run needs no shorter tick, which leaves it a quarter to spare.
constexpr double kComfortableMs = 0.75;
// More parts cost messages and repeated work, so they must shorten the tick to this share.
constexpr double kWorthwhile = 0.9;

// One way to cut a module.
struct Cutting {
  std::vector<NeuronRange> parts;
  std::vector<double> shares;
  double step_ms = 0;        // of its slowest part, at its peak
  Cycle loop;                // the tightest among them
  double loop_steps_ms = 0;  // what computing adds to its cost

  double tick_ms(double share_of_peak = 1) const {
    return std::max(
        share_of_peak * step_ms,
        loop.edges.empty() ? 0 : (loop.cost - (1 - share_of_peak) * loop_steps_ms) / loop.allowance);
  }
};

class Splitter {
 public:
  Splitter(const Model& model, const Costs& costs, const SplitConditions& conditions)
      : model_(model), costs_(costs), conditions_(conditions), inner_(model.modules.size()) {
    for (const NodeSpec& node : conditions.nodes) powers_.push_back(node.power());
    std::ranges::sort(powers_, std::greater());
    powers_.resize(std::min(powers_.size(), conditions.options.most_computing));
    for (const Projection& projection : model.projections) {
      if (projection.from.module == projection.to.module) inner_[projection.to.module].push_back(&projection);
    }
  }

  // By phase, the tick that is worth reaching: no shorter than with all work spread evenly.
  std::vector<double> goals_ms() const {
    const double power = std::reduce(powers_.begin(), powers_.end()) / conditions_.copies;
    std::vector<double> goals;
    goals.reserve(costs_.phases.size());
    for (std::size_t phase = 0; phase < costs_.phases.size(); ++phase)
      goals.push_back(std::max(costs_.total_in(phase) / power, conditions_.paced ? kComfortableMs : 0));
    return goals;
  }

  double tick_ms(ModuleId module, const Cutting& cutting, std::size_t phase) const {
    const ModuleCost& cost = costs_.modules[module];
    return cutting.tick_ms(cost.peak() > 0 ? cost.by_phase[phase] / cost.peak() : 0);
  }

  bool meets(ModuleId module, const Cutting& cutting, const std::vector<double>& goals) const {
    return std::ranges::all_of(std::views::iota(std::size_t{0}, goals.size()), [&](std::size_t phase) {
      return tick_ms(module, cutting, phase) <= goals[phase];
    });
  }

  Cutting whole(ModuleId module) const {
    return {{{0, model_.modules[module].size()}}, {1}, costs_.modules[module].tick_ms(power_for(1))};
  }

  Cutting into(ModuleId module, std::size_t parts) const {
    return parts == 1 ? whole(module) : into(module, profile_of(module), parts);
  }

  Cutting as_in(ModuleId module, const std::vector<Part>& parts) const {
    Cutting cutting;
    for (const Part& part : std::ranges::equal_range(parts, module, {}, &Part::module))
      cutting.parts.push_back(part.neurons);
    return cutting.parts.size() == 1 ? whole(module) : weighed(module, profile_of(module), cutting);
  }

  // From the whole module on, each notably faster than the last, until one is fast enough.
  std::vector<Cutting> ladder(ModuleId module, const std::vector<double>& goals) const {
    std::vector<Cutting> steps{whole(module)};
    if (meets(module, steps.back(), goals)) return steps;
    // Parts that are made for a burst must not wait for each other so long that calm phases become late.
    std::vector<double> harmless = goals;
    for (std::size_t phase = 0; phase < goals.size(); ++phase)
      harmless[phase] =
          std::max({goals[phase], kComfortableMs / kWorthwhile, tick_ms(module, steps.back(), phase)});
    const LoadProfile profile = profile_of(module);
    for (std::size_t parts = 2; parts <= most_parts(module) && !meets(module, steps.back(), goals); ++parts) {
      Cutting next = into(module, profile, parts);
      if (next.loop.ratio() > steps.back().tick_ms() || !meets(module, next, harmless)) break;
      if (next.tick_ms() < kWorthwhile * steps.back().tick_ms()) steps.push_back(std::move(next));
    }
    return steps;
  }

  // For a module that misses real time even at best: what is wrong with the fewest parts that compute in
  // time.
  void explain(Verdict& verdict, const Cutting& best) const {
    const ModuleId module = verdict.module;
    const ModuleCost& cost = costs_.modules[module];
    const double spare = 1 / (cost.peak() * std::ranges::max(best.shares)) - cost.serial;
    if (spare > 0 && best.loop.ratio() <= 1)
      verdict.threads_enough = static_cast<unsigned>(std::ceil((1 - cost.serial) / spare));
    const LoadProfile profile = profile_of(module);
    verdict.limit = Verdict::Limit::kCuts;
    for (std::size_t parts = 2; parts <= kMostParts; parts += (parts + 7) / 8) {
      const Cutting cutting = into(module, profile, parts);
      if (cutting.step_ms > 1) continue;
      verdict.limit = parts > most_parts(module) ? Verdict::Limit::kMachines : Verdict::Limit::kNone;
      if (cutting.loop.ratio() <= 1) return;
      const auto hops = static_cast<double>(cutting.loop.edges.size());
      verdict.limit = Verdict::Limit::kLoop;
      verdict.hop_ticks = cutting.loop.allowance / hops;
      verdict.hop_ms = cutting.loop.cost / hops;
      return;
    }
  }

 private:
  LoadProfile profile_of(ModuleId module) const { return {model_, module, costs_.activity.events}; }

  std::size_t most_parts(ModuleId module) const {
    return model_.modules[module].nodes.empty() ? std::min(kMostParts, powers_.size() / conditions_.copies)
                                                : 1;
  }

  // Of the least of the best nodes that it takes to give each copy of each part its own.
  double power_for(std::size_t parts) const {
    return powers_[std::min(parts * conditions_.copies, powers_.size()) - 1];
  }

  Cutting into(ModuleId module, const LoadProfile& profile, std::size_t parts) const {
    return weighed(module, profile, {profile.cut(parts)});
  }

  Cutting weighed(ModuleId module, const LoadProfile& profile, Cutting cutting) const {
    for (const NeuronRange part : cutting.parts) cutting.shares.push_back(profile.share(part));
    const double whole_ms = costs_.modules[module].tick_ms(power_for(cutting.parts.size()));
    cutting.step_ms = whole_ms * std::ranges::max(cutting.shares);
    const auto links = reaches(module, cutting.parts);
    std::vector<double> messages(cutting.parts.size());
    for (const auto& [ends, reach] : links) {
      for (const ModuleId part : {ends.first, ends.second}) messages[part] += 1.0 / batch_ticks(reach);
    }
    std::vector<Edge> hops;
    for (const auto& [ends, reach] : links) {
      const auto [source, target] = ends;
      const double cost = conditions_.options.one_way_ms + kWakeMs +
                          kStepInHop * whole_ms * cutting.shares[target] +
                          kQueueMs * (messages[source] + messages[target]) / 2;
      hops.push_back({source, target, cost, static_cast<double>(reach)});
    }
    cutting.loop = critical_cycle(cutting.parts.size(), hops);
    for (const Edge& hop : cutting.loop.edges)
      cutting.loop_steps_ms += kStepInHop * whole_ms * cutting.shares[hop.to];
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
  const std::vector<double> goals = splitter.goals_ms();
  std::vector<std::vector<Cutting>> ladders;
  // The run goes at the pace of its slowest module, so no other is cut finer than it takes to match that.
  std::vector<double> paces = goals;
  for (ModuleId module = 0; module < model.modules.size(); ++module) {
    const auto asked = request.of(module);
    if (!request.exactly.empty()) {
      ladders.push_back({splitter.as_in(module, request.exactly)});
    } else {
      ladders.push_back(asked ? std::vector{splitter.into(module, *asked)} : splitter.ladder(module, goals));
    }
    for (std::size_t phase = 0; phase < paces.size(); ++phase)
      paces[phase] = std::max(paces[phase], splitter.tick_ms(module, ladders.back().back(), phase));
  }

  Splitting splitting{.costs = costs};
  splitting.costs.modules.clear();
  for (ModuleId module = 0; module < model.modules.size(); ++module) {
    const Cutting& chosen = *std::ranges::find_if(
        ladders[module], [&](const Cutting& cutting) { return splitter.meets(module, cutting, paces); });
    for (std::size_t part = 0; part < chosen.parts.size(); ++part) {
      splitting.parts.push_back({module, chosen.parts[part]});
      splitting.costs.modules.push_back(share_of(costs.modules[module], chosen.shares[part]));
    }
    Verdict verdict{module, chosen.parts.size(), splitter.whole(module).step_ms, chosen.tick_ms()};
    const Cutting& best = ladders[module].back();
    // In a phase that overloads all nodes together, they are the limit.
    const auto real_time = goals | std::views::transform([](double goal) { return std::max(goal, 1.0); });
    if (!request.of(module) && !splitter.meets(module, best, {real_time.begin(), real_time.end()}))
      splitter.explain(verdict, best);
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
