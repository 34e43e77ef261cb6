#include "protocol/leads.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace myelin {
namespace {

std::vector<ModuleId> heaviest_first(const std::vector<double>& work) {
  std::vector<ModuleId> order(work.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(),
                           [&](ModuleId module) { return std::fmax(work[module], 0); });
  return order;
}

Homes computers(const Placement& placement, ModuleId module) {
  return {placement.computer(module, 0), placement.computer(module, 1)};
}

// By module: the first of those that share its holders and its short loops. No such group has over half of
// a holder's work.
std::vector<ModuleId> loop_groups(const Setup& setup, const Placement& placement,
                                  std::span<const Link> links) {
  constexpr double kAboutHalf = 0.55;
  std::vector<double> work = setup.plan.work;
  std::vector<ModuleId> groups(work.size());
  std::iota(groups.begin(), groups.end(), 0);
  std::map<NodeId, double> held;
  for (const ModuleId module : groups) held[placement.computer(module, 0)] += work[module];
  for (const Link& link : links) {
    const auto [first, other] = std::minmax({groups[link.source], groups[link.target]});
    if (link.reach_back == 0 || link.reach + link.reach_back > kShortLoopTicks || first == other ||
        computers(placement, first) != computers(placement, other) ||
        work[first] + work[other] > kAboutHalf * held[placement.computer(first, 0)])
      continue;
    work[first] += work[other];
    std::ranges::replace(groups, other, first);
  }
  return groups;
}

struct Shares {
  std::vector<NodeId> leaders;
  double most_load = 0;
};

Shares share_groups(const Setup& setup, const Placement& placement, const std::vector<ModuleId>& groups) {
  // The tick path's setup lacks the nodes that have joined since.
  const auto power_of = [&](NodeId node) {
    return setup.nodes[node < setup.nodes.size() ? node : 0].power();
  };
  std::vector<double> work(groups.size());
  for (ModuleId module = 0; const ModuleId group : groups)
    work[group] += std::fmax(setup.plan.work[module++], 0);
  Shares shares{std::vector<NodeId>(groups.size())};
  std::map<NodeId, double> led;
  for (const ModuleId group : heaviest_first(work)) {
    const auto load_with_it = [&](NodeId node) {
      return std::pair(!placement.find(group, node)->computes, (led[node] + work[group]) / power_of(node));
    };
    const NodeId leader = std::ranges::min(computers(placement, group), {}, load_with_it);
    shares.leaders[group] = leader;
    shares.most_load = std::max(shares.most_load, load_with_it(leader).second);
    led[leader] += work[group];
  }
  for (ModuleId module = 0; const ModuleId group : groups) shares.leaders[module++] = shares.leaders[group];
  return shares;
}

}  // namespace

double surge_of(const Plan& plan, ModuleId module, Nanos tick_cost) {
  constexpr double kLeastWork = 0.01;
  return static_cast<double>(tick_cost) / kTickLength / std::fmax(plan.work[module], kLeastWork);
}

std::vector<NodeId> leading_holders(const Setup& setup, const Placement& placement,
                                    std::span<const Link> links) {
  constexpr double kAsEven = 1.08;
  const Shares singly = share_groups(setup, placement, loop_groups(setup, placement, {}));
  const Shares by_loops = share_groups(setup, placement, loop_groups(setup, placement, links));
  std::vector<NodeId> leaders =
      (by_loops.most_load <= kAsEven * singly.most_load ? by_loops : singly).leaders;
  for (const auto& [module, node] : placement.leaders) {
    if (const Holder* holder = placement.find(module, node); holder != nullptr && holder->computes)
      leaders[module] = node;
  }
  return leaders;
}

LeadBalance::LeadBalance(std::vector<double> work, std::vector<double> load_of_thread,
                         std::vector<NodeId> leaders)
    : work_(std::move(work)),
      load_of_thread_(std::move(load_of_thread)),
      leaders_(std::move(leaders)),
      loads_(load_of_thread_.size()) {
  for (ModuleId module = 0; const NodeId node : leaders_)
    loads_[node] += work_[module++] * load_of_thread_[node];
}

double LeadBalance::pace_with_changes() const {
  constexpr double kCostOfChange = 0.5;
  double changed = 0;
  for (ModuleId module = 0; module < work_.size(); ++module)
    changed += leaders_[module] != first_leaders_[module] ? work_[module] : 0;
  return changed > 0 ? pace() * (1 + kCostOfChange * changed / std::reduce(work_.begin(), work_.end()))
                     : pace();
}

void LeadBalance::move(ModuleId module, NodeId to) {
  const NodeId from = std::exchange(leaders_[module], to);
  loads_[from] -= work_[module] * load_of_thread_[from];
  loads_[to] += work_[module] * load_of_thread_[to];
}

// An augmenting path: the node that takes a module may have to hand one of its own on.
// NOLINTNEXTLINE(misc-no-recursion): each node is tried once.
bool LeadBalance::relieve(NodeId node, double limit, const Candidates& candidates, std::vector<bool>& tried) {
  tried[node] = true;
  std::vector<std::tuple<double, ModuleId, NodeId>> moves;
  for (ModuleId module = 0; module < leaders_.size(); ++module) {
    if (leaders_[module] != node || loads_[node] - work_[module] * load_of_thread_[node] > limit) continue;
    for (const NodeId to : candidates[module])
      moves.emplace_back(loads_[to] + work_[module] * load_of_thread_[to], module, to);
  }
  std::ranges::sort(moves);
  for (const auto& [load, module, to] : moves) {
    if (tried[to]) continue;
    move(module, to);
    if (load <= limit || relieve(to, limit, candidates, tried)) return true;
    move(module, node);
  }
  return false;
}

void LeadBalance::spread(const Candidates& candidates) {
  constexpr double kLess = 0.99;
  constexpr double kQuickEnough = 0.8 * kFullLoad;
  LeadBalance trial = *this;
  for (std::size_t round = 0; round < 2 * leaders_.size() && trial.pace() > kQuickEnough; ++round) {
    const auto busiest = static_cast<NodeId>(std::ranges::max_element(trial.loads_) - trial.loads_.begin());
    std::vector<bool> tried(loads_.size());
    if (!trial.relieve(busiest, kLess * trial.pace(), candidates, tried)) return;
    if (trial.pace_with_changes() < pace_with_changes()) *this = trial;
  }
}

}  // namespace myelin
