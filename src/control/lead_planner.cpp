#include "control/lead_planner.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "control/memory_budget.h"
#include "control/time_outs.h"

namespace myelin {
namespace {

constexpr Tick kTellingLag = kDefaultLead / kTickLength;
constexpr Nanos kLongestBurst = 2 * kSecond;
// A node that does not answer counts as so many times slower.
constexpr double kSilentSlowdown = 1000;

}  // namespace

// kNoNode if no copy is known to compute.
NodeId LeadPlanner::furthest(ModuleId module) const {
  std::pair<Tick, NodeId> found{-1, kNoNode};
  for (const Holder& holder : context_.placement.holders[module]) {
    const CopyStatus* status = answers(holder.node) ? detector_.status(module, holder.node) : nullptr;
    if (status != nullptr && status->tick_cost > 0) found = std::max(found, {status->computed, holder.node});
  }
  return found.second;
}

// By node, against a usual one. The gauge needs two copies to have done the same ticks, which in a burst
// takes too long. So a node also counts as slow if its ticks cost far more than a twin's earlier ones of this
// overload. That may be a rise in activity instead, but a wrong lead costs little.
std::vector<double> LeadPlanner::slowness() const {
  constexpr Tick kTicksInACost = 4;
  constexpr Tick kLongestGap = 4 * kBlockTicks;
  constexpr double kFarMore = 1.6;
  const std::vector<NodeSpec>& nodes = context_.run->nodes;
  std::vector<double> own(nodes.size());
  std::vector<double> twins(nodes.size());
  for (ModuleId module = 0; module < context_.placement.holders.size(); ++module) {
    const NodeId node = furthest(module);
    if (node == kNoNode) continue;
    const CopyStatus& first = *detector_.status(module, node);
    Nanos least = first.tick_cost;
    for (const Holder& holder : context_.placement.holders[module]) {
      const CopyStatus* other = detector_.status(module, holder.node);
      if (other != nullptr && other->tick_cost > 0 &&
          other->computed >= std::max(overloaded_from_ + kTicksInACost, first.computed - kLongestGap))
        least = std::min(least, other->tick_cost);
    }
    own[node] += static_cast<double>(first.tick_cost);
    twins[node] += static_cast<double>(least);
  }
  std::vector<double> found(nodes.size());
  for (NodeId node = 0; node < nodes.size(); ++node) {
    const double measured =
        std::max(own[node] > kFarMore * twins[node] ? own[node] / twins[node] : 1, detector_.slowdown(node));
    found[node] =
        !answers(node) ? kSilentSlowdown : std::max(measured > 1 ? measured : 0, 1.0 / nodes[node].speed);
  }
  return found;
}

LeadPlanner::Costs LeadPlanner::measure() const {
  const Blueprint& run = *context_.run;
  Costs costs{.work = run.plan.work};
  const std::vector<double> slower = slowness();
  for (NodeId node = 0; node < run.nodes.size(); ++node)
    costs.load_of_thread.push_back(slower[node] / run.nodes[node].threads);
  std::vector<double> loads(run.nodes.size());
  for (ModuleId module = 0; module < costs.work.size(); ++module) {
    const std::vector<Holder>& holders = context_.placement.holders[module];
    if (const NodeId node = furthest(module); node != kNoNode) {
      const CopyStatus& status = *detector_.status(module, node);
      costs.work[module] = static_cast<double>(status.tick_cost) / kTickLength / slower[node];
      if (detector_.lag(module, node) > kTellingLag) costs.tick = std::max(costs.tick, status.computed);
    }
    Tick least_lag = kMaxTick;
    for (const Holder& holder : holders) {
      const std::optional<Tick> lag = detector_.lag(module, holder.node);
      if (!lag || !answers(holder.node)) continue;
      least_lag = std::min(least_lag, *lag);
      costs.all_nodes_late &= *lag > kTellingLag;
    }
    if (least_lag < kMaxTick) costs.lateness = std::max(costs.lateness, least_lag);
    for (const Holder& holder : std::span(holders).first(2)) {
      if (holder.computes) loads[holder.node] += costs.work[module] / run.nodes[holder.node].power();
    }
  }
  costs.overloaded = costs.lateness > kTellingLag && std::ranges::max(loads) > kOverload;
  return costs;
}

LeadBalance::Candidates LeadPlanner::candidates(Source last) const {
  const Blueprint& run = *context_.run;
  const Placement& placement = context_.placement;
  std::vector<bool> busy(run.nodes.size());
  LeadBalance::Candidates found(placement.holders.size());
  for (ModuleId module = 0; module < found.size(); ++module) {
    for (const Holder& holder : placement.holders[module]) {
      if (holder.computes && !holder.helps) busy[holder.node] = true;
      if (holder.computes && answers(holder.node)) found[module].push_back(holder.node);
    }
  }
  if (last == Source::kComputing || run.options.stay) return found;
  MemoryBudget memory(context_, detector_);
  // The state of a module without a reserve is too large to be sent in time, or its nodes share their cores.
  for (const auto& [module, reserve] : placement.reserves) {
    if (!run.model.module_of(module).nodes.empty()) continue;
    for (NodeId node = 0; node < run.nodes.size(); ++node) {
      const bool is_called = node == reserve ? !busy[node] || last >= Source::kBusyReserves
                                             : !busy[node] && last == Source::kSpares;
      if (is_called && answers(node) && detector_.sound(node) && !detector_.ever_slow(node) &&
          !context_.progress.is_draining(node) && std::ranges::count(found[module], node) == 0 &&
          !stays(placement.role(module, node)) && memory.fits(module, node))
        found[module].push_back(node);
    }
  }
  return found;
}

Rebalancing LeadPlanner::share_out(const Costs& costs) const {
  // What each source must bring the pace down to. Sound machines differ by less.
  constexpr std::array kSources{std::pair(Source::kComputing, 0.92), std::pair(Source::kIdleReserves, 0.92),
                                std::pair(Source::kBusyReserves, 0.85), std::pair(Source::kSpares, 0.85)};
  const Blueprint& run = *context_.run;
  const std::vector<NodeId> before = leading_holders(run, context_.placement);
  LeadBalance best(costs.work, costs.load_of_thread, before);
  for (const auto& [source, gain] : kSources) {
    // Where all have too much to do for good, a further copy on a busy node only adds to it.
    if (source >= Source::kBusyReserves && context_.now > overloaded_since_ + kLongestBurst) break;
    LeadBalance next = best;
    next.spread(candidates(source));
    if (next.pace_with_changes() < gain * best.pace_with_changes()) best = std::move(next);
  }

  Rebalancing shared;
  MemoryBudget memory(context_, detector_);
  std::map<NodeId, std::vector<std::string>> helped;
  for (ModuleId module = 0; module < before.size(); ++module) {
    const NodeId leader = best.leaders()[module];
    if (leader == before[module] || !memory.fits(module, leader)) continue;
    entry::Move move{.module = module, .holders = context_.placement.holders[module], .leader = leader};
    if (const Holder* holder = context_.placement.find(module, leader);
        holder == nullptr || !holder->computes) {
      std::erase(move.holders, Holder{leader});
      move.holders.push_back({.node = leader, .computes = true, .helps = true});
      memory.take(module, leader);
      helped[leader].push_back(run.model.part_name(module));
    }
    shared.place.moves.push_back(std::move(move));
  }
  for (const auto& [node, modules] : helped) {
    shared.reasons.push_back(fmt::format("{} helps with {}, since the run is {} ms late",
                                         run.nodes[node].name, fmt::join(modules, ", "), costs.lateness));
  }
  return shared;
}

// It is the module's second sender until both holders are as far.
bool LeadPlanner::is_needed(ModuleId module, NodeId helper) const {
  const std::optional<Tick> own = detector_.lag(module, helper);
  const Homes staying = context_.placement.staying(module);
  const auto [least, most] = std::minmax({detector_.lag(module, staying[0]).value_or(kMaxTick),
                                          detector_.lag(module, staying[1]).value_or(kMaxTick)});
  return own && *own <= least + kTellingLag && most > *own + kTellingLag;
}

// A helper's disk counts for saving, so it may have the only second copy of saved ticks.
bool LeadPlanner::is_safe_without_helpers(ModuleId module) const {
  const Homes staying = context_.placement.staying(module);
  const Tick saved = context_.progress.saved;
  return context_.run->domains.spread(staying) && std::ranges::all_of(staying, [&](NodeId node) {
           const CopyStatus* status = answers(node) ? detector_.status(module, node) : nullptr;
           return status != nullptr && detector_.can_store(node) && status->base <= saved &&
                  status->durable >= saved && status->lists_lacking == 0;
         });
}

Rebalancing LeadPlanner::stand_down(bool overloaded, bool helpers_too) const {
  const Placement& placement = context_.placement;
  Rebalancing released;
  for (ModuleId module = 0; module < placement.holders.size(); ++module) {
    const auto chosen = placement.leaders.find(module);
    const NodeId leader = chosen == placement.leaders.end() ? kNoNode : chosen->second;
    if (placement.extras(module).empty() && leader == kNoNode) continue;
    entry::Move move{
        .module = module, .holders = placement.holders[module], .leader = overloaded ? leader : kNoNode};
    const auto goes = [&](const Holder& holder) {
      return holder.helps && (context_.progress.is_draining(holder.node) ||
                              (helpers_too && holder.node != move.leader && !is_needed(module, holder.node)));
    };
    if (is_safe_without_helpers(module)) std::erase_if(move.holders, goes);
    // Otherwise it goes on storing, until the repair finds that the others have everything.
    for (Holder& holder : move.holders) {
      if (goes(holder)) holder = {holder.node};
    }
    if (move.holders != placement.holders[module] || move.leader != leader)
      released.place.moves.push_back(std::move(move));
  }
  return released;
}

// Whether a quarter of the modules have just become far cheaper.
bool LeadPlanner::subsides(const std::vector<double>& work) {
  constexpr double kKeptInAReview = 0.8;
  constexpr double kFarLess = 0.8;
  recent_work_.resize(work.size());
  std::size_t fallen = 0;
  for (ModuleId module = 0; double& recent : recent_work_) {
    recent = std::max(work[module], kKeptInAReview * recent);
    fallen += work[module++] < kFarLess * recent ? 1 : 0;
  }
  return 4 * fallen >= work.size();
}

Rebalancing LeadPlanner::review() {
  // A reserve fetches its tail anew once it has helped, which would slow a run that is catching up.
  constexpr Nanos kShortestStay = kSecond;
  constexpr Nanos kStayWhileLate = 8 * kSecond;
  const RunOptions& options = context_.run->options;
  if (!options.paced || options.copies != 2 || !context_.running()) return {};
  const Costs costs = measure();
  const Nanos now = context_.now;
  const bool is_ending = subsides(costs.work);
  if (!costs.overloaded) {
    overloaded_since_ = kNever;
    overloaded_from_ = kMaxTick;
    return stand_down(false, now > overloaded_at_ + (costs.lateness > 0 ? kStayWhileLate : kShortestStay));
  }
  overloaded_at_ = now;
  overloaded_since_ = std::min(overloaded_since_, now);
  overloaded_from_ = std::min(overloaded_from_, costs.tick);
  // Helpers whose leads have gone elsewhere must not pile up.
  if (Rebalancing released = stand_down(true, now > overloaded_since_ + kLongestBurst);
      !released.place.moves.empty())
    return released;
  // As a burst begins or ends, nodes whose last reports are from outside it would seem to have room.
  if (now < next_plan_ || is_ending || (!costs.all_nodes_late && now < overloaded_since_ + kReportGap))
    return {};
  Rebalancing shared = share_out(costs);
  // The longer it lasts, the more likely a change only follows the noise.
  if (!shared.place.moves.empty()) next_plan_ = now + std::max(kReportGap, (now - overloaded_since_) / 4);
  return shared;
}

}  // namespace myelin
