#include "splitting/splitting.h"

#include <fmt/core.h>

#include <cmath>

#include "base/errors.h"
#include "model/limits.h"
#include "splitting/cutter.h"

namespace myelin {
namespace {

// A paced run needs no shorter tick, which leaves it a quarter to spare.
constexpr double kComfortableMs = 0.75;
// More parts cost messages and repeated work, so they must shorten the tick to this share.
constexpr double kWorthwhile = 0.9;

class Splitter {
 public:
  Splitter(const Model& model, const Costs& costs, const SplitConditions& conditions, const Cutter& cutter)
      : model_(model), costs_(costs), conditions_(conditions), cutter_(cutter) {}

  // By phase, the tick that is worth reaching: no shorter than with all work spread evenly.
  std::vector<double> goals_ms() const {
    const double power = cutter_.power_of_a_copy();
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

  // From the fewest parts on, each notably faster than the last, until one is fast enough.
  std::vector<Cutting> ladder(ModuleId module, const std::vector<double>& goals) const {
    std::vector<Cutting> steps{cutter_.fewest(module)};
    if (meets(module, steps.back(), goals)) return steps;
    // Parts that are made for a burst must not wait for each other so long that calm phases become late.
    std::vector<double> harmless = goals;
    for (std::size_t phase = 0; phase < goals.size(); ++phase)
      harmless[phase] =
          std::max({goals[phase], kComfortableMs / kWorthwhile, tick_ms(module, steps.back(), phase)});
    const LoadProfile profile = cutter_.profile_of(module);
    for (std::size_t parts = steps.back().parts.size() + 1;
         parts <= cutter_.most_parts(module) && !meets(module, steps.back(), goals); ++parts) {
      Cutting next = cutter_.into(module, profile, parts);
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
    const LoadProfile profile = cutter_.profile_of(module);
    verdict.limit = Verdict::Limit::kCuts;
    for (std::size_t parts = 2; parts <= kMostParts; parts += (parts + 7) / 8) {
      const Cutting cutting = cutter_.into(module, profile, parts);
      if (cutting.step_ms > 1) continue;
      verdict.limit = parts > cutter_.most_parts(module) ? Verdict::Limit::kMachines : Verdict::Limit::kNone;
      if (cutting.loop.ratio() <= 1) return;
      const auto hops = static_cast<double>(cutting.loop.edges.size());
      verdict.limit = Verdict::Limit::kLoop;
      verdict.hop_ticks = cutting.loop.allowance / hops;
      verdict.hop_ms = cutting.loop.cost / hops;
      return;
    }
  }

 private:
  const Model& model_;
  const Costs& costs_;
  const SplitConditions& conditions_;
  const Cutter& cutter_;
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
  const Cutter cutter(model, costs, conditions);
  const Splitter splitter(model, costs, conditions, cutter);
  const std::vector<double> goals = splitter.goals_ms();
  std::vector<std::vector<Cutting>> ladders;
  // The run goes at the pace of its slowest module, so no other is cut finer than it takes to match that.
  std::vector<double> paces = goals;
  for (ModuleId module = 0; module < model.modules.size(); ++module) {
    const auto asked = request.of(module);
    if (!request.exactly.empty()) {
      ladders.push_back({cutter.as_in(module, request.exactly)});
    } else {
      ladders.push_back(asked ? std::vector{cutter.into(module, *asked)} : splitter.ladder(module, goals));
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
    Verdict verdict{module, chosen.parts.size(), cutter.whole(module).step_ms, chosen.tick_ms()};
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
