#include "splitting/splitting.h"

#include <fmt/core.h>

#include <cmath>
#include <future>
#include <numeric>

#include "base/errors.h"
#include "model/limits.h"
#include "model/parts.h"
#include "placement/feasibility.h"
#include "placement/memory.h"
#include "placement/pace.h"
#include "placement/pairing.h"
#include "placement/problem.h"
#include "placement/upkeep.h"
#include "splitting/cutter.h"

namespace myelin {
namespace {

// Parts wait for each other whenever one is held up, so more of them must bring the time down to this share.
constexpr double kWorthwhile = 0.9;
// Where real time is at stake, less will do: this share of the time, or of what a run falls behind.
constexpr double kWorthwhileInTime = 0.96;
constexpr double kWorthwhileLateness = 0.6;
constexpr std::size_t kFruitlessParts = 2;  // in a row, after which more would not help either
// Parts whose loop needs over half of its reach are late whenever the network is, which their pace does not
// show.
constexpr double kTightLoop = 0.5;
constexpr double kLoopRisk = 0.07;  // of a tick that keeps time: a longer one is held up no more
// Threads are never all busy, so parts are not made for the sake of filling them further.
constexpr double kFullest = 0.82;
// In ms. Parts of a shorter tick would spend more on waking each other than they save. A trial on a busy
// machine also finds so short a tick several times too long.
constexpr double kShortestWorthCutting = kWakeMs;
constexpr int kAims = 6;  // each may take a placement

// A cutting for each module.
using Choice = std::vector<const Cutting*>;

class Splitter {
 public:
  Splitter(const Model& model, const Costs& costs, const SplitConditions& conditions,
           const SplitRequest& request)
      : model_(model),
        costs_(costs),
        conditions_(conditions),
        request_(request),
        cutter_(model, costs, conditions),
        least_aim_ms_(
            std::max(conditions.paced ? kComfortableShare : kShortestWorthCutting, even_ms(costs.total()))) {
    for (ModuleId module = 0; module < model.modules.size(); ++module) ladders_.push_back(ladder(module));
  }

  // Only a placement shows what parts cost in messages and in room, so each promising choice gets one.
  Splitting best() const {
    const std::vector<Choice> choices = promising_choices();
    std::vector<std::future<Outcome>> others;
    for (const Choice& choice : choices | std::views::drop(1))
      others.push_back(std::async(std::launch::async, [&] { return outcome_of(choice); }));
    Outcome best = outcome_of(choices.front());
    for (std::future<Outcome>& other : others) {
      Outcome finer = other.get();
      const bool costly = finer.splitting.costs.total() * kWorthwhile > best.splitting.costs.total();
      if (costly ? finer.ms < kWorthwhile * best.ms : is_worthwhile(finer.ms, best.ms))
        best = std::move(finer);
    }
    add_verdicts(best);
    best.splitting.floor_s = std::max(1.0, paced_ms(costs_, least_paces(choice_for(0))));
    return std::move(best.splitting);
  }

 private:
  struct Outcome {
    Choice choice;
    Splitting splitting;
    double ms = 0;
  };

  bool is_worthwhile(double finer_ms, double ms) const {
    if (finer_ms < kWorthwhile * ms) return true;
    if (!conditions_.paced || ms <= kFeasibleShare) return false;
    return finer_ms < kWorthwhileInTime * ms || (ms > 1 && finer_ms - 1 < kWorthwhileLateness * (ms - 1));
  }

  // A tick, with that work of one copy spread evenly.
  double even_ms(double cores) const {
    const double shared = conditions_.shared_cores;
    return std::max(cores / cutter_.power_of_a_copy(), shared > 0 ? cores * conditions_.copies / shared : 0) /
           kFullest;
  }

  // From the fewest parts on, each notably faster than the last, until one is fast enough.
  std::vector<Cutting> ladder(ModuleId module) const {
    if (!request_.exactly.empty()) return {cutter_.as_in(module, request_.exactly)};
    if (const auto asked = request_.of(module)) return {cutter_.into(module, *asked)};
    std::vector<Cutting> steps{cutter_.fewest(module)};
    if (steps.back().tick_ms() <= least_aim_ms_) return steps;
    const LoadProfile profile = cutter_.profile_of(module);
    for (std::size_t parts = steps.back().parts.size() + 1;
         parts <= cutter_.most_parts(module) && steps.back().tick_ms() > least_aim_ms_; ++parts) {
      Cutting next = cutter_.into(module, profile, parts);
      if (parts > steps.back().parts.size() + kFruitlessParts && next.loop.ratio() > steps.back().tick_ms())
        break;
      const bool cheap = conditions_.paced && next.work() * kWorthwhileInTime < steps.back().work();
      // Parts that are made for a burst also wait for each other in the calm between bursts.
      if (next.tick_ms() < (cheap ? kWorthwhileInTime : kWorthwhile) * steps.back().tick_ms() &&
          mean_ms(module, next) < mean_ms(module, steps.back()))
        steps.push_back(std::move(next));
    }
    return steps;
  }

  // The fewest parts with which no module's longest tick is over `aim_ms`, or else its quickest.
  Choice choice_for(double aim_ms) const {
    Choice choice;
    for (const std::vector<Cutting>& steps : ladders_) {
      choice.push_back(&*std::find_if(steps.begin(), steps.end() - 1,
                                      [&](const Cutting& step) { return step.tick_ms() <= aim_ms; }));
    }
    return choice;
  }

  // Ever finer ones, each of which could be worth its parts if it were placed perfectly.
  std::vector<Choice> promising_choices() const {
    std::vector<Choice> choices{choice_for(INFINITY)};
    if (const std::size_t parts = parts_in(choices[0]); parts > limits::kModules) {
      throw InputError(fmt::format(
          "the modules would have {} parts in all, and a run takes {}: ask for fewer with --split", parts,
          limits::kModules));
    }
    double longest_ms = least_aim_ms_;
    for (const Cutting* cutting : choices[0]) longest_ms = std::max(longest_ms, cutting->tick_ms());
    for (int aim = kAims - 1; aim >= 0; --aim) {
      Choice finer = choice_for(least_aim_ms_ * std::pow(longest_ms / least_aim_ms_, 1.0 * aim / kAims));
      if (parts_in(finer) <= limits::kModules && is_worthwhile(least_ms(finer), least_ms(choices.back())))
        choices.push_back(std::move(finer));
    }
    return choices;
  }

  static std::size_t parts_in(const Choice& choice) {
    std::size_t parts = 0;
    for (const Cutting* cutting : choice) parts += cutting->parts.size();
    return parts;
  }

  double tick_ms(ModuleId module, const Cutting& cutting, std::size_t phase) const {
    const ModuleCost& cost = costs_.modules[module];
    return cutting.tick_ms(cost.peak() > 0 ? cost.by_phase[phase] / cost.peak() : 0);
  }

  double mean_ms(ModuleId module, const Cutting& cutting) const {
    std::vector<double> ticks(costs_.phases.size());
    for (std::size_t phase = 0; phase < ticks.size(); ++phase)
      ticks[phase] = std::max(least_aim_ms_, tick_ms(module, cutting, phase));
    return costs_.mean_of(ticks);
  }

  // The figure that the run is judged by, from each phase's tick.
  double judged_ms(const std::vector<double>& paces) const {
    return conditions_.paced ? std::max(kComfortableShare, paced_ms(costs_, paces)) : costs_.mean_of(paces);
  }

  // No placement does better.
  double least_ms(const Choice& choice) const { return judged_ms(least_paces(choice)); }

  std::vector<double> least_paces(const Choice& choice) const {
    std::vector<double> paces(costs_.phases.size());
    for (std::size_t phase = 0; phase < paces.size(); ++phase) {
      double cores = 0;
      for (ModuleId module = 0; const Cutting* cutting : choice) {
        cores += costs_.modules[module].by_phase[phase] * cutting->work();
        paces[phase] = std::max(paces[phase], tick_ms(module++, *cutting, phase));
      }
      paces[phase] = std::max(paces[phase], even_ms(cores));
    }
    return paces;
  }

  double spikes_in_tick(const Model& model, const Link& link) const {
    const ModuleId module = model.part(link.source).module;
    double spikes = 0;
    for (std::size_t index = 0; const Population& population : model.modules[module].populations) {
      const double crossing = clipped({module, link.senders}, population.neurons).size();
      spikes += costs_.activity.spikes[module][index++] * crossing / population.neurons.size();
    }
    return spikes * kTickLength / kSecond;
  }

  // The tick of the first side's busiest node.
  double fullest_ms(const Splitting& splitting, std::size_t phase) const {
    std::vector<double> loads(conditions_.nodes.size());
    for (ModuleId part = 0; const ModuleCost& cost : splitting.costs.modules) {
      const NodeId node = splitting.plan.homes[part++][0];
      loads[node] += cost.by_phase[phase] / conditions_.nodes[node].power();
    }
    return std::ranges::max(loads) / kFullest;
  }

  Outcome outcome_of(const Choice& choice) const {
    Splitting splitting{.costs = costs_};
    Costs& costs = splitting.costs;
    costs.modules.clear();
    for (ModuleId module = 0; const Cutting* cutting : choice) {
      for (std::size_t part = 0; part < cutting->parts.size(); ++part) {
        splitting.parts.push_back({module, cutting->parts[part]});
        costs.modules.push_back(
            cutting->parts.size() == 1
                ? costs_.modules[module]
                : costs_.modules[module].part(cutting->shares[part], cutting->memory_shares[part]));
      }
      ++module;
    }
    if (splitting.parts.size() == choice.size()) splitting.parts.clear();
    Model model = model_;
    model.parts = splitting.parts;
    const Wiring wiring(model);
    const auto& [nodes, copies, options, paced, shared_cores] = conditions_;
    if (shared_cores == 0 && !costs.activity.spikes.empty()) {
      for (const Link& link : wiring.links)
        costs.bulk_ms.push_back(static_cast<float>(spikes_in_tick(model, link) * copies * kSentSpikeMs));
    }
    splitting.plan = plan_placement(model, wiring, costs, nodes, copies, options);
    std::vector<double> paces = pace_by_phase(
        {model, wiring, nodes, splitting.plan.work, costs, copies, options}, pairs_of(splitting.plan));
    for (std::size_t phase = 0; phase < paces.size(); ++phase)
      paces[phase] = std::max({paces[phase], even_ms(costs.total_in(phase)), fullest_ms(splitting, phase)});
    const std::vector<double> bytes = node_bytes(model, costs, splitting.plan, nodes.size(), copies);
    const bool fits = std::ranges::equal(bytes, nodes, [](double needed, const NodeSpec& node) {
      return node.memory == 0 || needed <= node.memory;
    });
    const bool looped = std::ranges::any_of(
        choice, [](const Cutting* cutting) { return cutting->loop.ratio() > kTightLoop; });
    const double ms = judged_ms(paces);
    return {choice, std::move(splitting),
            fits ? ms + (looped ? kLoopRisk * std::min(ms, 1.0) : 0) : INFINITY};
  }

  void add_verdicts(Outcome& outcome) const {
    for (ModuleId module = 0; module < outcome.choice.size(); ++module) {
      const Cutting& chosen = *outcome.choice[module];
      Verdict verdict{module, chosen.parts.size(), cutter_.whole(module).step_ms, chosen.tick_ms()};
      const Cutting& best = ladders_[module].back();
      // In a phase that overloads all nodes together, they are the limit.
      const auto too_slow = [&](std::size_t phase) {
        return tick_ms(module, best, phase) > std::max(1.0, even_ms(costs_.total_in(phase)));
      };
      if (!request_.of(module) &&
          std::ranges::any_of(std::views::iota(std::size_t{0}, costs_.phases.size()), too_slow))
        explain(verdict, best);
      if (verdict.parts > 1 || verdict.limit != Verdict::Limit::kNone)
        outcome.splitting.verdicts.push_back(verdict);
    }
  }

  // For a module that misses real time even at best: what is wrong with the fewest parts that compute in
  // time.
  void explain(Verdict& verdict, const Cutting& best) const {
    const ModuleId module = verdict.module;
    if (best.loop.ratio() <= 1)
      verdict.threads_enough = costs_.modules[module].threads_for(1 / std::ranges::max(best.shares));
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

  const Model& model_;
  const Costs& costs_;
  const SplitConditions& conditions_;
  const SplitRequest& request_;
  Cutter cutter_;
  double least_aim_ms_;
  std::vector<std::vector<Cutting>> ladders_;  // by module
};

}  // namespace

Splitting choose_parts(const Model& model, const Costs& costs, const SplitConditions& conditions,
                       const SplitRequest& request) {
  MYELIN_CHECK(model.parts.empty());
  return Splitter(model, costs, conditions, request).best();
}

}  // namespace myelin
