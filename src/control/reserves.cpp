#include "control/reserves.h"

#include <algorithm>

#include "protocol/pages.h"

namespace myelin {
namespace {

// In the place of so many reserves. Idle nodes come first, but each one's wire takes only a few.
constexpr int kBurdenOfCopy = 2;
constexpr int kBurdenOfMember = 6;
// Reserves of one holder's modules are all needed at once, and then share a wire and a disk.
constexpr int kBurdenOfSameHolder = 3;

std::vector<int> burdens(const RunContext& context) {
  std::vector<int> burden(context.run->nodes.size());
  for (const NodeId member : context.members) burden[member] += kBurdenOfMember;
  for (const std::vector<Holder>& holders : context.placement.holders) {
    for (const Holder& holder : holders) burden[holder.node] += holder.computes ? kBurdenOfCopy : 0;
  }
  for (const auto& [module, node] : context.placement.reserves) ++burden[node];
  return burden;
}

}  // namespace

entry::Place choose_reserves(const RunContext& context, const FailureDetector& detector) {
  entry::Place place;
  if (!context.run->options.reserves || context.progress.over()) return place;
  const std::vector<NodeSpec>& nodes = context.run->nodes;
  const Placement& placement = context.placement;
  const auto fits = [&](ModuleId module, NodeId node) {
    const auto shares_machine = [&](const Holder& holder) {
      return nodes[holder.node].machine == nodes[node].machine;
    };
    // A home that comes back takes over, so it needs all of the record, which a stand-in does not fetch.
    return node != kNoNode && detector.trouble(node).empty() &&
           std::ranges::none_of(std::span(placement.holders[module]).first(2), shares_machine) &&
           std::ranges::count(placement.homes(context.run->plan, module), node) == 0;
  };

  std::vector<int> burden = burdens(context);
  std::map<NodeId, std::vector<NodeId>> chosen_for;  // by holder
  for (ModuleId module = 0; module < placement.holders.size(); ++module) {
    // A stand-in for one that learns would still wait for its weights.
    if (fits(module, placement.reserve(module)) || learns(*context.run, module)) continue;
    const Homes staying = placement.staying(module);
    std::vector<int> cost = burden;
    for (const NodeId holder : staying) {
      for (const NodeId node : chosen_for[holder]) cost[node] += kBurdenOfSameHolder;
    }
    NodeId best = kNoNode;
    for (NodeId node = 0; node < nodes.size(); ++node) {
      if (fits(module, node) && (best == kNoNode || cost[node] < cost[best])) best = node;
    }
    if (best == placement.reserve(module)) continue;
    place.moves.push_back({.module = module, .holders = placement.holders[module], .reserve = best});
    if (best == kNoNode) continue;
    ++burden[best];
    for (const NodeId holder : staying) chosen_for[holder].push_back(best);
  }
  return place;
}

}  // namespace myelin
