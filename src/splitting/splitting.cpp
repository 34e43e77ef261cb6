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
constexpr double kFeasibleMs = 0.9;
constexpr double kCalmMs = 0.83;  // what parts that are made for a burst may take between bursts
// Parts cost messages, and wait for each other whenever one is held up. So the first cut must shorten the
// tick to this share, or bring it within real time ...
constexpr double kWorthwhile = 0.8;
constexpr double kWorthMoreParts = 0.9;  // ... and further ones to this
// Nodes that go as fast as they can still wait for a third of the time, which finer cuts do not win back.
constexpr double kBusyShare = 2.0 / 3;

bool is_worthwhile(const Cutting& next, const Cutting& last) {
  const bool comes_in_time = next.tick_ms() <= kFeasibleMs && last.tick_ms() > 1;
  return comes_in_time ||
         next.tick_ms() < (last.parts.size() == 1 ? kWorthwhile : kWorthMoreParts) * last.tick_ms();
}

class Splitter {
 public:
  Splitter(const Model& model, const Costs& costs, const SplitConditions& conditions, const Cutter& cutter)
      : model_(model), costs_(costs), conditions_(conditions), cutter_(cutter) {}

  // By phase, the tick that is worth reaching: no shorter than with all work spread evenly.
  std::vector<double> goals_ms() const {
    const double power = cutter_.power_of_a_copy();
    std::vector<double> goals;
    goals.reserve(costs_.phases.size());
    for (std::size_t phase = 0; phase < costs_.phases.size(); ++phase) {
      const double even_ms = costs_.total_in(phase) / power;
      const bool on_time = conditions_.paced && even_ms <= 1;
      goals.push_back(on_time ? std::max(even_ms, kComfortableMs) : even_ms / kBusyShare);
    }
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
      harmless[phase] = std::max({goals[phase], kCalmMs, tick_ms(module, steps.back(), phase)});
    const LoadProfile profile = cutter_.profile_of(module);
    for (std::size_t parts = steps.back().parts.size() + 1;
         parts <= cutter_.most_parts(module) && !meets(module, steps.back(), goals); ++parts) {
      Cutting next = cutter_.into(module, profile, parts);
      if (next.loop.ratio() > steps.back().tick_ms() || !meets(module, next, harmless)) break;
      if (is_worthwhile(next, steps.back())) steps.push_back(std::move(next));
    }
    return steps;
  }

  // By phase, with each module at the first step of its ladder or at the last.
  std::vector<double> paces_ms(const std::vector<std::vector<Cutting>>& ladders, bool last) const {
    std::vector<double> paces = goals_ms();
    for (ModuleId module = 0; module < ladders.size(); ++module) {
      const Cutting& cutting = last ? ladders[module].back() : ladders[module].front();
      for (std::size_t phase = 0; phase < paces.size(); ++phase)
        paces[phase] = std::max(paces[phase], tick_ms(module, cutting, phase));
    }
    return paces;
  }

  // The tick that no module is cut finer than it takes to reach, since the run goes at its slowest one's
  // pace. Without a clock, a burst counts only for its part in the whole run's time.
  std::vector<double> aims_ms(const std::vector<std::vector<Cutting>>& ladders) const {
    const std::vector<double> uncut = paces_ms(ladders, false);
    const std::vector<double> cut = paces_ms(ladders, true);
    return conditions_.paced || mean(cut) < kWorthwhile * mean(uncut) ? cut : uncut;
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
  double mean(const std::vector<double>& by_phase) const {
    double sum = 0;
    for (std::size_t phase = 0; phase < by_phase.size(); ++phase)
      sum += costs_.phases[phase].share * by_phase[phase];
    return sum;
  }

  const Model& model_;
  const Costs& costs_;
  const SplitConditions& conditions_;
  const Cutter& cutter_;
};

ModuleCost share_of(ModuleCost cost, double share, double memory_share) {
  cost.cores *= share;
  cost.bytes *= memory_share;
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
  for (ModuleId module = 0; module < model.modules.size(); ++module) {
    const auto asked = request.of(module);
    if (!request.exactly.empty()) {
      ladders.push_back({cutter.as_in(module, request.exactly)});
    } else {
      ladders.push_back(asked ? std::vector{cutter.into(module, *asked)} : splitter.ladder(module, goals));
    }
  }
  const std::vector<double> paces = splitter.aims_ms(ladders);

  Splitting splitting{.costs = costs};
  splitting.costs.modules.clear();
  for (ModuleId module = 0; module < model.modules.size(); ++module) {
    const Cutting& chosen = *std::ranges::find_if(
        ladders[module], [&](const Cutting& cutting) { return splitter.meets(module, cutting, paces); });
    for (std::size_t part = 0; part < chosen.parts.size(); ++part) {
      splitting.parts.push_back({module, chosen.parts[part]});
      splitting.costs.modules.push_back(
          share_of(costs.modules[module], chosen.shares[part], chosen.memory_shares[part]));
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
