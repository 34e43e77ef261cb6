#include "placement/node_choice.h"

#include <fmt/core.h>

#include <set>

#include "base/members.h"
#include "placement/delays.h"
#include "placement/upkeep.h"
#include "protocol/failure_domains.h"

namespace myelin {
namespace {

constexpr double kPlannedLoad = 0.4;
constexpr double kPlannedMemory = 0.5;
constexpr double kCoresToScheduleACopy = 0.005;
constexpr std::size_t kNodesForASpare = 8;
constexpr double kDistantMs = 0.25;

class Selection {
 public:
  Selection(const std::vector<NodeSpec>& nodes, const std::vector<NodeState>& states, bool with_silent)
      : nodes_(nodes), states_(states), domains_(nodes), neighbours_(nodes.size()) {
    for (NodeId node = 0; node < nodes.size(); ++node) {
      if (states[node] == NodeState::kFree || (with_silent && states[node] == NodeState::kSilent))
        left_.push_back(node);
    }
  }

  bool take(NodeId node) {
    if (std::erase(left_, node) == 0) return std::ranges::count(chosen, node) > 0;
    chosen.push_back(node);
    machines.insert(nodes_[node].machine);
    domains += neighbours_[node] == 0 ? 1 : 0;
    threads += nodes_[node].threads * std::min(1.0, double{nodes_[node].speed});
    bytes += nodes_[node].memory > 0 ? nodes_[node].memory : double{INFINITY};
    for (const NodeId other : left_) neighbours_[other] += domains_.apart(node, other) ? 0 : 1;
    return true;
  }

  // Zones take turns. A silent node is of use once it is back, and most so in a zone that the run lacks.
  bool take_best(bool for_its_zone = false) {
    return !left_.empty() && take(std::ranges::min(left_, {}, [&](NodeId node) {
      const bool crowds = machines.contains(nodes_[node].machine);
      return std::tuple(crowds && machines.size() < kMembers, for_its_zone && neighbours_[node] > 0,
                        states_[node], neighbours_[node], crowds, extra_ms_[node] > kDistantMs,
                        -std::int64_t{nodes_[node].threads});
    }));
  }

  std::size_t left() const { return left_.size(); }
  bool lacks_a_domain() const {
    return domains < kMembers &&
           std::ranges::any_of(left_, [&](NodeId node) { return neighbours_[node] == 0; });
  }
  bool is_in_a_new_domain(NodeId node) const { return domains_.lost_with(node, chosen) == 0; }

  std::vector<NodeId> chosen;
  std::set<std::uint32_t> machines;
  std::size_t domains = 0;
  double threads = 0;
  double bytes = 0;

 private:
  const std::vector<NodeSpec>& nodes_;
  const std::vector<NodeState>& states_;
  const FailureDomains domains_;
  const std::vector<double> extra_ms_ = extra_delays(nodes_);
  std::vector<NodeId> left_;
  std::vector<int> neighbours_;  // by node: the chosen ones that may be lost with it
};

}  // namespace

Demand demand_of(const Costs& costs, unsigned copies) {
  Demand demand;
  for (const double cores : costs.work())
    demand.threads += copies * (kSharingFactor * cores + kCoresToScheduleACopy) / kPlannedLoad;
  for (const ModuleCost& module : costs.modules)
    demand.bytes += (copies * module.bytes + (2 - copies) * module.tail_bytes) / kPlannedMemory;
  return demand;
}

NodeChoice choose_among(const std::vector<NodeSpec>& nodes, const std::vector<NodeState>& states,
                        const Demand& demand) {
  // Nodes may still be starting. But beside another run, a silent one may be that run's.
  const bool alone = std::ranges::count(states, NodeState::kTaken) == 0;
  Selection selection(nodes, states, alone);
  const std::vector<NodeId>& chosen = selection.chosen;
  std::string lack;
  for (const NodeId node : demand.pinned) {
    if (!selection.take(node)) lack = fmt::format("node {}, to which a module is pinned", nodes[node].name);
  }
  const auto can_compute = [&] {
    return chosen.size() >= demand.computing.value_or(SIZE_MAX) ||
           (chosen.size() >= 2 && selection.threads >= demand.threads && selection.bytes >= demand.bytes);
  };
  while (!demand.nodes && !can_compute() && selection.take_best()) {
  }
  // Copies go to pairs of nodes. Of the two beyond those, one has the third seat of a small run.
  const std::size_t computing = demand.computing.value_or(chosen.size() + chosen.size() % 2);
  const std::size_t wanted = demand.nodes.value_or(computing + 2 + computing / kNodesForASpare);
  while (chosen.size() < wanted && selection.take_best()) {
  }
  while (!demand.nodes && selection.lacks_a_domain()) selection.take_best(true);
  // Too few for another run are of more use as spares.
  while (!demand.nodes && selection.left() < kMembers && selection.take_best()) {
  }

  for (NodeId node = 0; node < nodes.size() && selection.domains < kMembers; ++node) {
    if (states[node] == NodeState::kTaken && selection.is_in_a_new_domain(node))
      lack = "a node in another zone";
  }
  if (selection.machines.size() < kMembers) lack = "nodes on three machines";
  if (demand.nodes && chosen.size() < wanted) lack = fmt::format("{} nodes", wanted);
  if (!demand.nodes && !can_compute() && lack.empty()) {
    lack = selection.threads < demand.threads
               ? fmt::format("nodes with {:.0f} threads, or a smaller --nodes", std::ceil(demand.threads))
               : fmt::format("nodes with {:.1f} GB of memory, or a smaller --nodes", demand.bytes / 1e9);
  }
  std::ranges::sort(selection.chosen);
  // A run that asked for spares later would take them from commands that wait.
  if (!alone) return {chosen, chosen.size(), lack};
  return {chosen, std::max(wanted, chosen.size()), {}};
}

}  // namespace myelin
