#include "control/balancing/lead_planner.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "control/health/time_outs.h"
#include "control/repair/memory_budget.h"
#include "control/repair/reserves.h"
#include "protocol/pages.h"

namespace myelin {
namespace {

constexpr Tick kTellingLag = kDefaultLead / kTickLength;
constexpr Nanos kLongestBurst = 2 * kSecond;
// A run that has been on time for so long has caught up.
constexpr Nanos kShortestStay = kSecond / 2;
// Without a burst, a node must have had too much to do for so long.
constexpr Nanos kLasting = 250 * kMillisecond;
// A node that is so much slower shares its cores with other work. It then also waits for them between tasks,
// which its costs do not show.
constexpr double kSharesItsCores = 1.7;
constexpr double kWaitsForCores = 2;
// A node that does not answer counts as so many times slower.
constexpr double kSilentSlowdown = 1000;

std::array<NodeId, 2> computers(const Placement& placement, ModuleId module) {
  return {placement.computer(module, 0), placement.computer(module, 1)};
}

// For a new leader to get the module's state and catch up.
Nanos time_to_join_in(const Blueprint& run, ModuleId module) {
  constexpr Nanos kForANeuron = 3 * kMicrosecond;
  return 300 * kMillisecond + kForANeuron * run.model.part(module).neurons.size();
}

}  // namespace

// A node's reports may only be stuck behind a burst's blocks, so it then gets longer to answer. It is still
// at work if a twin follows it.
void LeadPlanner::find_answering() {
  std::vector<bool> before = std::exchange(answering_, {});
  before.resize(context_.run->nodes.size());
  const bool wires_are_full = bursts_ && context_.now > pressed_since_ + kSuspicionTime;
  for (NodeId node = 0; node < context_.run->nodes.size(); ++node) {
    const bool is_in_doubt =
        !wires_are_full || !before[node] || detector_.suspected(node) || detector_.missed(node);
    answering_.push_back(detector_.up(node) && !(detector_.overdue(node) && is_in_doubt));
  }
  for (ModuleId module = 0; module < context_.placement.holders.size(); ++module) {
    if (std::ranges::any_of(context_.placement.extras(module), &Holder::computes)) continue;
    for (const NodeId node : context_.placement.staying(module)) {
      const NodeId twin = context_.placement.twin(module, node);
      const CopyStatus* other = detector_.overdue(twin) ? nullptr : detector_.status(module, twin);
      if (other != nullptr && other->follows && detector_.up(node)) answering_[node] = true;
    }
  }
}

// Null unless it has computed a tick.
const CopyStatus* LeadPlanner::at_work(ModuleId module, NodeId node) const {
  const CopyStatus* status = answers(node) ? detector_.status(module, node) : nullptr;
  return status != nullptr && status->tick_cost > 0 ? status : nullptr;
}

// Against a usual node. What the host takes of an idle one shows only once it is busy, as it was in the
// survey.
double LeadPlanner::slowness(NodeId node) const {
  if (!answers(node)) return kSilentSlowdown;
  const NodeSpec& spec = context_.run->nodes[node];
  const double stolen = detector_.meter(node).service_ms() > 0 ? 0 : std::min(spec.conditions.stolen, 0.9F);
  const double measured = detector_.slowdown(node);
  return std::max(measured > 1 ? measured : 0, 1 / (spec.speed * (1 - stolen)));
}

void LeadPlanner::measure_module(ModuleId module, Costs& costs) const {
  std::optional<double> work;
  std::pair<Tick, NodeId> furthest{kMaxTick, kNoNode};
  for (const Holder& holder : context_.placement.holders[module]) {
    const std::optional<Tick> lag = detector_.lag(module, holder.node);
    if (!lag || !answers(holder.node)) continue;
    furthest = std::min(furthest, {*lag, holder.node});
    costs.all_nodes_late &= *lag > kTellingLag;
    // A stall only ever adds to a cost, so the least counts.
    if (const CopyStatus* status = at_work(module, holder.node); status != nullptr && !status->follows) {
      const double here = static_cast<double>(status->tick_cost) / kTickLength / slowness(holder.node);
      if (status->live || !holder.helps) work = std::min(here, work.value_or(here));
    }
  }
  costs.work[module] = work.value_or(costs.work[module]);
  if (furthest.second == kNoNode) return;
  costs.lateness = std::max(costs.lateness, furthest.first);

  NodeId& leader = costs.leaders[module];
  const CopyStatus* meant = at_work(module, leader);
  const bool is_joining_in = context_.placement.leaders.contains(module) &&
                             context_.now < planned_at_ + time_to_join_in(*context_.run, module);
  costs.awaits_leader |= is_joining_in && (meant == nullptr || meant->follows);
  if (meant == nullptr || !meant->follows || is_joining_in) return;
  costs.overtaken[leader] = true;
  leader = furthest.second;
}

LeadPlanner::Costs LeadPlanner::measure() {
  const Blueprint& run = *context_.run;
  Costs costs{.work = work_.empty() ? run.plan.work : work_,
              .loads = std::vector<double>(run.nodes.size()),
              .leaders = leading_holders(run, context_.placement, run.wiring.links),
              .overtaken = std::vector<bool>(run.nodes.size())};
  for (NodeId node = 0; node < run.nodes.size(); ++node)
    costs.load_of_thread.push_back(slowness(node) *
                                   (detector_.slowdown(node) > kSharesItsCores ? kWaitsForCores : 1) /
                                   run.nodes[node].threads);
  for (ModuleId module = 0; module < costs.work.size(); ++module) measure_module(module, costs);
  costs.subsides = smooth(costs.work);
  for (ModuleId module = 0; module < costs.work.size(); ++module) {
    for (const NodeId node : computers(context_.placement, module)) {
      if (!context_.placement.find(module, node)->computes) continue;
      const double load = costs.loads[node] += costs.work[module] * costs.load_of_thread[node];
      costs.bursts |= load > kOverload * costs.load_of_thread[node] * run.nodes[node].threads &&
                      costs.lateness > kTellingLag;
    }
  }
  return costs;
}

LeadBalance::Candidates LeadPlanner::candidates(const Costs& costs, Source last) const {
  const Blueprint& run = *context_.run;
  const Placement& placement = context_.placement;
  const auto has_time = [&](NodeId node) { return answers(node) && !costs.overtaken[node]; };
  std::vector<bool> busy(run.nodes.size());
  LeadBalance::Candidates found(placement.holders.size());
  for (ModuleId module = 0; module < found.size(); ++module) {
    for (const Holder& holder : placement.holders[module]) {
      if (holder.computes && !holder.helps) busy[holder.node] = true;
      if (holder.computes && has_time(holder.node)) found[module].push_back(holder.node);
    }
  }
  if (last == Source::kComputing || run.options.stay || !run.options.reserves) return found;
  MemoryBudget memory(context_, detector_);
  const std::vector<bool> poor = poor_machines(run.nodes);
  // Without reserves, nodes share their cores. What a module has learnt is too much to be sent in time.
  for (const auto& [module, reserve] : placement.reserves) {
    if (learns(run, module) || !run.model.module_of(module).nodes.empty()) continue;
    for (NodeId node = 0; node < run.nodes.size(); ++node) {
      const bool is_called = node == reserve ? !busy[node] || last >= Source::kBusyReserves
                                             : !busy[node] && last == Source::kSpares;
      if (is_called && !poor[node] && has_time(node) && detector_.sound(node) && !detector_.ever_slow(node) &&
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
  // Until the last plan's leaders have joined in, a small gain elsewhere would only load the wires.
  constexpr double kWhileAwaited = 0.85;
  const Blueprint& run = *context_.run;
  const std::vector<NodeId>& before = costs.leaders;
  LeadBalance best(costs.work, costs.load_of_thread, before);
  const double pace_before = best.pace();
  for (const auto& [source, gain] : kSources) {
    // Where all have too much to do for good, a further copy on a busy node only adds to it.
    if (source >= Source::kBusyReserves && context_.now > pressed_since_ + kLongestBurst) break;
    LeadBalance next = best;
    next.spread(candidates(costs, source));
    if (next.pace_with_changes() <
        gain * (costs.awaits_leader ? kWhileAwaited : 1) * best.pace_with_changes())
      best = std::move(next);
  }

  spdlog::debug("plan: pace {:.1f} to {:.1f}, threads count {:.2f}", pace_before, best.pace(),
                fmt::join(costs.load_of_thread, " "));
  Rebalancing shared;
  MemoryBudget memory(context_, detector_);
  std::map<NodeId, std::vector<std::string>> helped;
  for (ModuleId module = 0; module < before.size(); ++module) {
    const NodeId leader = best.leaders()[module];
    if (leader == before[module] || !memory.fits(module, leader)) continue;
    entry::Move move{.module = module, .holders = context_.placement.holders[module], .leader = leader};
    if (const Holder* holder = context_.placement.find(module, leader);
        holder == nullptr || !holder->computes) {
      std::erase_if(move.holders, [&](const Holder& storing) { return storing.node == leader; });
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

bool LeadPlanner::goes_first(ModuleId module, NodeId node) const {
  const CopyStatus* status = at_work(module, node);
  return status != nullptr && status->live && !status->follows;
}

// It is the module's second sender until both holders have caught up.
bool LeadPlanner::is_needed(ModuleId module, NodeId helper) const {
  const auto has_caught_up = [&](NodeId node) { return goes_first(module, node); };
  return has_caught_up(helper) && !std::ranges::all_of(computers(context_.placement, module), has_caught_up);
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

// A helper leads on until a holder has caught up that has time for all its copies.
NodeId LeadPlanner::leader_after(ModuleId module, NodeId leader, const Costs& costs) const {
  if (costs.bursts || leader == kNoNode) return leader;
  const bool on_time = context_.now > late_at_ + kShortestStay;
  const Holder* present = context_.placement.find(module, leader);
  if (present == nullptr || !present->helps) return on_time ? kNoNode : leader;
  for (const NodeId node : computers(context_.placement, module)) {
    if (goes_first(module, node) && costs.loads[node] <= (on_time ? 1 : kFullLoad))
      return on_time ? kNoNode : node;
  }
  return leader;
}

Rebalancing LeadPlanner::stand_down(const Costs& costs) const {
  const Placement& placement = context_.placement;
  // In a burst, one whose lead has gone elsewhere may yet overtake a slower copy. But they must not pile up.
  const bool helpers_too = !costs.bursts || context_.now > pressed_since_ + kLongestBurst;
  Rebalancing released;
  for (ModuleId module = 0; module < placement.holders.size(); ++module) {
    const auto chosen = placement.leaders.find(module);
    const NodeId leader = chosen == placement.leaders.end() ? kNoNode : chosen->second;
    if (placement.extras(module).empty() && leader == kNoNode) continue;
    entry::Move move{.module = module,
                     .holders = placement.holders[module],
                     .leader = leader_after(module, leader, costs)};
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

// Activity swings within a burst, and nodes report at different moments. Says whether a quarter of the
// modules have just become far cheaper.
bool LeadPlanner::smooth(std::vector<double>& work) {
  constexpr double kKeptInAReview = 0.6;
  constexpr double kFar = 2;
  work_.resize(work.size());
  std::size_t fallen = 0;
  for (ModuleId module = 0; double& newest : work) {
    const double before = work_[module++];
    fallen += kFar * newest < before ? 1 : 0;
    if (newest < kFar * before && before < kFar * newest) newest = std::lerp(newest, before, kKeptInAReview);
  }
  work_ = work;
  return 4 * fallen >= work.size();
}

bool LeadPlanner::is_catching_up() const {
  constexpr Nanos kLongestCatchingUp = 5 * kSecond;
  return nearly_on_time_at_ < late_at_ && context_.now < nearly_on_time_at_ + kLongestCatchingUp;
}

Rebalancing LeadPlanner::review() {
  const RunOptions& options = context_.run->options;
  if (!options.paced || options.copies != 2 || !context_.running()) return {};
  find_answering();
  const Costs costs = measure();
  const Nanos now = context_.now;
  if (costs.lateness > kTellingLag) late_at_ = now;
  if (costs.lateness <= kBlockTicks) nearly_on_time_at_ = now;
  const bool pressed =
      costs.bursts || (costs.lateness > kBlockTicks &&
                       LeadBalance(costs.work, costs.load_of_thread, costs.leaders).pace() > kFullLoad);
  if (std::exchange(bursts_, costs.bursts) != costs.bursts || !pressed) pressed_since_ = now;
  if (Rebalancing released = stand_down(costs); !pressed || !released.place.moves.empty()) return released;
  // As a burst begins or ends, nodes whose last reports are from outside it would seem to have room.
  const Nanos wait = !costs.bursts ? kLasting : costs.all_nodes_late ? 0 : kReportGap;
  if (now < next_plan_ || costs.subsides || now < pressed_since_ + wait) return {};
  Rebalancing shared = share_out(costs);
  if (shared.place.moves.empty()) return {};
  planned_at_ = now;
  // The longer it lasts, the more likely a change only follows the noise.
  next_plan_ = now + std::max(kReportGap, (now - pressed_since_) / 4);
  return shared;
}

}  // namespace myelin
