#include "control/repair/random_moves.h"

#include "control/repair/lodging.h"
#include "control/repair/memory_budget.h"

namespace myelin {

entry::Place RandomMoves::review() {
  const Nanos gap = context_.run->options.random_moves;
  if (gap == 0 || !context_.running() || (due_ != kNever && context_.now < due_)) return {};
  const auto below = [this](std::uint64_t bound) { return context_.host.random() % bound; };
  if (std::exchange(due_, context_.now + gap / 2 + static_cast<Nanos>(below(gap))) == kNever) return {};

  const Placement& placement = context_.placement;
  const ModuleId first = below(placement.holders.size());
  const NodeId from = placement.computer(first, below(context_.run->options.copies));
  const NodeId to = below(context_.run->nodes.size());
  const bool all = below(2) == 0;
  MemoryBudget memory(context_, detector_);
  entry::Place place;
  for (ModuleId module = 0; module < placement.holders.size(); ++module) {
    std::vector<Holder> holders = placement.holders[module];
    const std::size_t slot = computer(holders, 0) == from ? 0 : 1;
    if ((!all && module != first) || computer(holders, slot) != from || bound_for(holders, slot) == to ||
        !can_lodge(context_, module, slot) || !can_lodge_on(context_, detector_, holders, slot, to) ||
        !memory.fits(module, to))
      continue;
    memory.take(module, to);
    lodge(holders, slot, to);
    place.moves.push_back({module, std::move(holders)});
  }
  return place;
}

}  // namespace myelin
