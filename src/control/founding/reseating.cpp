#include "control/founding/reseating.h"

#include <functional>
#include <numeric>

#include "base/members.h"
#include "control/repair/memory_budget.h"
#include "protocol/failure_domains.h"

namespace myelin {
namespace {

// And can take work.
std::vector<NodeId> answering(std::span<const Seat> seats) {
  std::vector<NodeId> nodes(seats.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::erase_if(nodes,
                [&](NodeId node) { return seats[node].holdings == nullptr || seats[node].draining(); });
  return nodes;
}

std::vector<NodeId> one_per_machine(const Setup& setup, const std::vector<NodeId>& nodes, std::size_t count) {
  const auto machine = [&](NodeId node) { return setup.nodes[node].machine; };
  std::vector<NodeId> chosen;
  for (const NodeId node : nodes) {
    if (chosen.size() < count && std::ranges::count(chosen, machine(node), machine) == 0)
      chosen.push_back(node);
  }
  return chosen;
}

}  // namespace

bool Seat::has_state(ModuleId module, Tick saved) const {
  if (holdings == nullptr) return false;
  const auto state = std::ranges::lower_bound(holdings->states, module, {}, &msg::StateSpan::module);
  return state != holdings->states.end() && state->module == module && state->base <= saved &&
         state->end >= saved;
}

std::vector<NodeId> choose_members(const Setup& setup, std::span<const Seat> seats,
                                   const std::vector<NodeId>& old) {
  std::vector<NodeId> nodes = answering(seats);
  const FailureDomains domains(setup.nodes);
  for (auto next = nodes.begin(); next != nodes.end(); ++next) {
    const std::vector<NodeId> chosen = one_per_machine(setup, {nodes.begin(), next}, kMembers);
    if (chosen.size() == kMembers) return chosen;
    std::ranges::stable_sort(next, nodes.end(), {}, [&](NodeId node) {
      return std::tuple(std::ranges::count(old, node) == 0, domains.lost_with(node, chosen),
                        seats[node].holdings->replica.end() == 0);
    });
  }
  std::ranges::copy_if(old, std::back_inserter(nodes), [&](NodeId node) { return seats[node].silent(); });
  std::ranges::copy_if(old, std::back_inserter(nodes), [&](NodeId node) { return seats[node].draining(); });
  std::ranges::copy_if(old, std::back_inserter(nodes), [&](NodeId node) { return seats[node].retired; });
  return one_per_machine(setup, nodes, kMembers);
}

std::vector<NodeId> spread_members(const Setup& setup, std::span<const Seat> seats,
                                   std::vector<NodeId> members) {
  const FailureDomains domains(setup.nodes);
  const std::vector<NodeId> nodes = answering(seats);
  if (std::ranges::any_of(members,
                          [&](NodeId node) { return seats[node].retired || seats[node].draining(); })) {
    const std::vector<NodeId> heirs = choose_members(setup, seats, members);
    if (heirs.size() == kMembers && !std::ranges::is_permutation(heirs, members)) members = heirs;
  }
  // The first stays, since a founding begins on an old member.
  for (NodeId& member : std::span(members).subspan(1)) {
    const auto unseated =
        std::ranges::find_if(nodes, [&](NodeId node) { return domains.lost_with(node, members) == 0; });
    if (domains.lost_with(member, members) > 1 && unseated != nodes.end()) member = *unseated;
  }
  return members;
}

entry::Place follow_states(const Setup& setup, std::span<const Seat> seats, const Placement& placement,
                           Tick saved) {
  std::vector<double> load(seats.size());
  for (ModuleId module = 0; module < placement.holders.size(); ++module) {
    for (const Holder& holder : placement.holders[module]) load[holder.node] += setup.plan.work[module];
  }
  const Wiring wiring(setup.model);
  const FailureDomains domains(setup.nodes);
  MemoryBudget memory(setup, wiring, placement, [&](NodeId node) { return seats[node].holdings->memory; });
  entry::Place place;
  for (ModuleId module = 0; module < placement.holders.size(); ++module) {
    const auto has_state = [&](NodeId node) { return seats[node].has_state(module, saved); };
    const auto holds = [&](NodeId node) { return placement.find(module, node) != nullptr; };
    const std::vector<Holder>& old = placement.holders[module];
    std::vector<NodeId> nodes = answering(seats);
    const bool any_leaves = std::ranges::any_of(
        old, [&](NodeId node) { return seats[node].retired || seats[node].draining(); }, &Holder::node);
    std::vector<NodeId> with_state;
    std::ranges::copy_if(nodes, std::back_inserter(with_state), has_state);
    const std::size_t machines_with_state = one_per_machine(setup, with_state, 2).size();
    std::erase_if(with_state, std::not_fn(holds));
    if (!any_leaves && one_per_machine(setup, placement.staying(module), 2).size() == 2 &&
        one_per_machine(setup, with_state, 2).size() == machines_with_state)
      continue;

    const auto fits = [&](NodeId node) { return memory.fits(module, node); };
    const auto rank_beside = [&](NodeId twin) {
      std::ranges::stable_sort(nodes, {}, [&](NodeId node) {
        const bool joins_zone = twin != kNoNode && twin != node && !domains.apart(node, twin);
        return std::tuple(!has_state(node), !holds(node), !fits(node), joins_zone,
                          load[node] / setup.nodes[node].threads);
      });
    };
    rank_beside(kNoNode);
    if (const auto first = std::ranges::find_if(nodes, fits); first != nodes.end()) rank_beside(*first);
    std::vector<Holder> holders;
    std::vector<NodeId> computing;
    std::ranges::copy_if(nodes, std::back_inserter(computing), fits);
    computing = one_per_machine(setup, computing, setup.options.copies);
    // The others only store, which takes less memory.
    std::vector<NodeId> ranked = computing;
    ranked.insert(ranked.end(), nodes.begin(), nodes.end());
    for (const NodeId node : one_per_machine(setup, ranked, 2)) {
      holders.push_back({node, holders.size() < computing.size()});
      if (holders.back().computes) memory.take(module, node);
      if (!holds(node)) load[node] += setup.plan.work[module];
    }
    if (holders.size() < 2) continue;
    // They keep their data until the first two have everything.
    const auto keep = [&](NodeId node) {
      if (std::ranges::count(holders, node, &Holder::node) == 0) holders.push_back({node});
    };
    for (const Holder& holder : old) {
      const Seat& seat = seats[holder.node];
      if (!seat.retired && (!seat.draining() || machines_with_state < 2)) keep(holder.node);
    }
    for (const NodeId node : one_per_machine(setup, nodes, 2)) {
      if (has_state(node)) keep(node);
    }
    place.moves.push_back({module, std::move(holders)});
  }
  return place;
}

}  // namespace myelin
