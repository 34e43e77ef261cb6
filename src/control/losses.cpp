#include "control/losses.h"

#include <fmt/core.h>

#include <algorithm>

#include "store/patience.h"

namespace myelin {

std::string find_loss(const RunContext& context, const FailureDetector& detector) {
  const Tick saved = context.progress.saved;
  for (ModuleId module = 0; module < context.placement.holders.size(); ++module) {
    Tick reached = context.run->options.first_tick;
    const bool lost = std::ranges::all_of(context.placement.holders[module], [&](const Holder& holder) {
      const CopyStatus* status = detector.status(module, holder.node);
      if (status != nullptr && status->base <= saved) reached = std::max(reached, status->held);
      return status != nullptr && !status->unread && !detector.has_saved_state(module, holder.node);
    });
    if (!lost) continue;
    return fmt::format("{} the state of module {} in ticks {} to {}", kNoGoodCopy,
                       context.run->model.part_name(module), reached, saved - 1);
  }
  return {};
}

std::string find_conflict(const RunContext& context, const FailureDetector& detector) {
  const Feeds& feeds = context.run->feeds;
  for (std::uint32_t index = 0; index < context.run->model.sensors.size(); ++index) {
    const Sensor& sensor = context.run->model.sensors[index];
    const Tick sealed = context.progress.sealed[index];
    for (const FeedId feed : feeds.of_sensor(index)) {
      for (const Holder& holder : context.placement.holders[feeds[feed].target]) {
        const CopyStatus* status = detector.status(feeds[feed].target, holder.node);
        if (status == nullptr || status->held - sensor.delay <= sealed) continue;
        return fmt::format("the input log lacks ticks {} to {} of sensor {}, which {} has taken in", sealed,
                           status->held - sensor.delay - 1, sensor.name,
                           context.run->nodes[holder.node].name);
      }
    }
  }
  return {};
}

}  // namespace myelin
