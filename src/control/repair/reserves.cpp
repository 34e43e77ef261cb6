#include "control/repair/reserves.h"

#include <algorithm>

#include "control/repair/memory_budget.h"
#include "control/reports/relay_tree.h"
#include "placement/delays.h"
#include "protocol/batch.h"
#include "protocol/pages.h"

namespace myelin {
namespace {

// In the place of so many reserves. Idle nodes come first, but each one's wire takes only a few.
constexpr int kBurdenOfCopy = 2;
// A module that fills its node sets the pace, and each of its stages waits for any thread that is held up.
constexpr int kBurdenOfHeavyCopy = 16;
constexpr int kBurdenOfMember = 6;
// Reserves of one holder's modules are all needed at once, and then share a wire and a disk.
constexpr int kBurdenOfSameHolder = 3;
// The leader's thread also seals samples.
constexpr std::size_t kMostRankedAtOnce = 8192;

// By node: the neurons of the reserves that it could still take if it is idle. Its threads are worth most in
// a burst, so it comes first until about 6 MB/s of its wire are taken.
std::vector<std::int64_t> idle_room(const RunContext& context) {
  constexpr std::int64_t kMostNeurons = 600'000;
  std::vector<std::int64_t> room(context.run->nodes.size(), kMostNeurons);
  for (const std::vector<Holder>& holders : context.placement.holders) {
    for (const Holder& holder : holders) {
      if (holder.computes && !holder.helps) room[holder.node] = 0;
    }
  }
  for (const auto& [module, node] : context.placement.reserves)
    room[node] -= context.run->model.part(module).neurons.size();
  return room;
}

std::vector<int> burdens(const RunContext& context) {
  std::vector<int> burden(context.run->nodes.size());
  for (const NodeId member : context.members) burden[member] += kBurdenOfMember;
  const std::vector<double>& work = context.run->plan.work;
  const double heavy = heavy_cores(work);
  for (ModuleId module = 0; const std::vector<Holder>& holders : context.placement.holders) {
    const int of_copy = work[module++] >= heavy ? kBurdenOfHeavyCopy : kBurdenOfCopy;
    for (const Holder& holder : holders) burden[holder.node] += holder.computes ? of_copy : 0;
  }
  for (const auto& [module, node] : context.placement.reserves) ++burden[node];
  return burden;
}

}  // namespace

std::vector<bool> poor_machines(const std::vector<NodeSpec>& nodes) {
  constexpr double kNotableMs = 1.5;
  const double most_ms =
      std::max(usual_conditions(nodes).value_or(Conditions{}).round_trip_ms / 3.0, kNotableMs);
  std::vector<bool> poor;
  for (const double extra_ms : extra_delays(nodes)) poor.push_back(extra_ms > most_ms);
  return poor;
}

entry::Place choose_reserves(const RunContext& context, const FailureDetector& detector) {
  entry::Place place;
  const RunOptions& options = context.run->options;
  const bool is_due = options.reserves || context.progress.saved >= options.quiet_reserves_from;
  if (!is_due || context.progress.over()) return place;
  const std::vector<NodeSpec>& nodes = context.run->nodes;
  const Placement& placement = context.placement;
  const FailureDomains& domains = context.run->domains;
  const auto fits = [&](ModuleId module, NodeId node) {
    const Homes staying = placement.staying(module);
    const auto shares_machine = [&](NodeId holder) { return domains.same_machine(holder, node); };
    // A stand-in does not fetch the record. A home that comes back needs it, and so does a second zone.
    const Holder* holder = placement.find(module, node);
    const bool needs_record = std::ranges::count(placement.homes(context.run->plan, module), node) > 0 ||
                              (!domains.spread(staying) && holder != nullptr && !holder->is_guest());
    return node != kNoNode && detector.trouble(node).empty() && !context.progress.is_draining(node) &&
           std::ranges::none_of(staying, shares_machine) && !needs_record;
  };

  MemoryBudget memory(context, detector);
  const std::vector<bool> poor = poor_machines(nodes);
  std::vector<int> burden = burdens(context);
  std::vector<std::int64_t> room = idle_room(context);
  std::map<NodeId, std::vector<NodeId>> chosen_for;  // by holder
  // With fewer sets of three, a failure of many nodes is less likely to take one. They also share
  // connections.
  const bool shares = !options.reserves && is_large(*context.run);
  std::map<Homes, NodeId> last_chosen;
  std::size_t ranked = 0;
  for (ModuleId module = 0; module < placement.holders.size(); ++module) {
    const Homes staying = placement.staying(module);
    const NodeId present = placement.reserve(module);
    NodeId& shared = last_chosen.try_emplace({std::ranges::min(staying), std::ranges::max(staying)}, kNoNode)
                         .first->second;
    if (fits(module, present) && domains.lost_with(present, staying) == 0) {
      shared = present;
      continue;
    }
    // Another would find no tail to fetch, and this one may come back with the last.
    const auto has_state = [&](const Holder& holder) {
      return detector.has_saved_state(module, holder.node) && !detector.missed(holder.node);
    };
    if (present != kNoNode && std::ranges::none_of(placement.holders[module], has_state)) continue;
    if (ranked > kMostRankedAtOnce && !place.moves.empty()) break;
    std::vector<int> cost = burden;
    for (const NodeId holder : staying) {
      for (const NodeId node : chosen_for[holder]) cost[node] += kBurdenOfSameHolder;
    }
    const std::int64_t neurons = context.run->model.part(module).neurons.size();
    const bool gets_helpers = options.reserves && !learns(*context.run, module);
    // Only one in a third zone can stand in for either holder.
    const auto rank = [&](NodeId node) {
      return std::tuple(domains.lost_with(node, staying), node != present, !memory.fits(module, node),
                        poor[node], gets_helpers && room[node] < neurons, cost[node]);
    };
    NodeId best = shared;
    if (!shares || !fits(module, best) || domains.lost_with(best, staying) > 0 ||
        !memory.fits(module, best)) {
      best = kNoNode;
      for (NodeId node = 0; node < nodes.size(); ++node, ++ranked) {
        if (fits(module, node) && (best == kNoNode || rank(node) < rank(best))) best = node;
      }
    }
    shared = best;
    if (best == present) continue;
    place.moves.push_back({.module = module, .holders = placement.holders[module], .reserve = best});
    if (best == kNoNode) continue;
    ++burden[best];
    room[best] -= neurons;
    for (const NodeId holder : staying) chosen_for[holder].push_back(best);
  }
  return place;
}

}  // namespace myelin
