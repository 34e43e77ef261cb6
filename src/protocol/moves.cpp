#include "protocol/moves.h"

namespace myelin {

void apply_move(const entry::Move& move, Placement& placement) {
  placement.holders[move.module] = move.holders;
  if (!move.homes.empty()) placement.new_homes[move.module] = move.homes;
  if (move.reserve) placement.reserves[move.module] = *move.reserve;
  if (move.reserve == kNoNode) placement.reserves.erase(move.module);
  if (move.leader) placement.leaders[move.module] = *move.leader;
  if (move.leader == kNoNode) placement.leaders.erase(move.module);
}

entry::Move move_into(const Placement& placement, ModuleId module) {
  const auto homes = placement.new_homes.find(module);
  const auto leader = placement.leaders.find(module);
  return {module, placement.holders[module], homes == placement.new_homes.end() ? Homes() : homes->second,
          placement.reserve(module), leader == placement.leaders.end() ? kNoNode : leader->second};
}

}  // namespace myelin
