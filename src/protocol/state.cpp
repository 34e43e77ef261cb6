#include "protocol/state.h"

#include <algorithm>

namespace myelin {

const Holder* find_guest(std::span<const Holder> holders, std::size_t slot, Visit visit) {
  const auto found = std::ranges::find_if(
      holders, [&](const Holder& holder) { return holder.visit == visit && holder.slot == slot; });
  return found == holders.end() ? nullptr : &*found;
}

NodeId computer(std::span<const Holder> holders, std::size_t slot) {
  if (const Holder* relieved = find_guest(holders, slot, Visit::kRelieved)) return relieved->node;
  return holders[slot].computes ? holders[slot].node : bound_for(holders, slot);
}

NodeId bound_for(std::span<const Holder> holders, std::size_t slot) {
  const Holder* called = find_guest(holders, slot, Visit::kCalled);
  return (called != nullptr ? *called : holders[slot]).node;
}

const Holder* Placement::find(ModuleId module, NodeId node) const {
  const auto found = std::ranges::find(holders[module], node, &Holder::node);
  return found == holders[module].end() ? nullptr : &*found;
}

HolderRole Placement::role(ModuleId module, NodeId node) const {
  if (node == holders[module][0].node) return HolderRole::kPrimary;
  if (node == holders[module][1].node) return HolderRole::kSecondary;
  return find(module, node) != nullptr ? HolderRole::kExtra : HolderRole::kNone;
}

NodeId Placement::twin(ModuleId module, NodeId node) const {
  const HolderRole own = role(module, node);
  return stays(own) ? holders[module][own == HolderRole::kPrimary ? 1 : 0].node : kNoNode;
}

NodeId Placement::reserve(ModuleId module) const {
  const auto found = reserves.find(module);
  return found == reserves.end() ? kNoNode : found->second;
}

bool Placement::held_only_by(ModuleId module, NodeId one, NodeId other) const {
  const std::vector<Holder>& all = holders[module];
  return all.size() == 2 && std::minmax(all[0].node, all[1].node) == std::minmax(one, other);
}

const Homes& Placement::homes(const Plan& plan, ModuleId module) const {
  const auto found = new_homes.find(module);
  return found == new_homes.end() ? plan.homes[module] : found->second;
}

Progress initial_progress(const Setup& setup) {
  const Tick first = setup.options.first_tick;
  return {.hold = first,
          .end = setup.options.end,
          .saved = first,
          .sealed = std::vector<Tick>(setup.model.sensors.size(), first)};
}

Placement initial_placement(const Setup& setup) {
  Placement placement;
  for (const Homes& homes : setup.plan.homes) {
    placement.holders.push_back({{homes[0], true}, {homes[1], setup.options.copies == 2}});
  }
  return placement;
}

}  // namespace myelin
