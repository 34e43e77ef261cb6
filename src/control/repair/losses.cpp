#include "control/repair/losses.h"

#include <fmt/core.h>

#include <algorithm>

#include "control/founding/horizon.h"
#include "store/patience.h"

namespace myelin {

bool is_near_saved(const RunContext& context, const CopyStatus& copy) {
  const Tick saved = context.progress.saved;
  return copy.base <= std::min(saved, copy.held) && copy.held + kLongestReach >= saved;
}

std::string find_loss(const RunContext& context, const FailureDetector& detector) {
  const Tick saved = context.progress.saved;
  for (ModuleId module = 0; module < context.placement.holders.size(); ++module) {
    Tick reached = context.run->options.first_tick;
    const bool lost = std::ranges::all_of(context.placement.holders[module], [&](const Holder& holder) {
      const CopyStatus* status = detector.status(module, holder.node);
      if (status != nullptr && status->base <= saved) reached = std::max(reached, status->held);
      const bool replays = status != nullptr && status->computed >= 0 && status->computed < status->held &&
                           is_near_saved(context, *status);
      return status != nullptr && !status->unread && !replays &&
             !detector.has_saved_state(module, holder.node);
    });
    if (!lost) continue;
    return fmt::format("{} {} {} in ticks {} to {}", kNoGoodCopy, kStateOfModule,
                       context.run->model.part_name(module), reached, saved - 1);
  }
  return {};
}

std::string find_conflict(const RunContext& context, const FailureDetector& detector) {
  const Horizon horizon(context.run->model, context.run->feeds, context.progress.sealed);
  for (ModuleId module = 0; module < context.placement.holders.size(); ++module) {
    for (const Holder& holder : context.placement.holders[module]) {
      const CopyStatus* status = detector.status(module, holder.node);
      if (status != nullptr && horizon.passed(module, status->held))
        return horizon.lack(module, status->held, context.run->nodes[holder.node].name);
    }
  }
  return {};
}

entry::Place place_restored(const Placement& placement, const std::map<ModuleId, NodeId>& restored) {
  entry::Place place;
  for (const auto& [module, node] : restored) {
    if (placement.find(module, node) != nullptr) continue;
    place.moves.push_back({module, placement.holders[module]});
    place.moves.back().holders.push_back({node});
  }
  return place;
}

}  // namespace myelin
