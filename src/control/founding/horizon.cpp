#include "control/founding/horizon.h"

#include <fmt/core.h>

#include "base/errors.h"

namespace myelin {

Horizon::Horizon(const Model& model, const Feeds& feeds, std::span<const Tick> sealed)
    : model_(model), sealed_(sealed), direct_limits_(model.part_count()) {
  MYELIN_WELL_FORMED(sealed.size() == model.sensors.size());
  const auto lower = [](Limit& limit, const Limit& source, Tick reach) {
    if (source.end >= limit.end - reach) return false;
    limit = {source.end + reach, source.sensor};
    return true;
  };
  for (std::uint32_t sensor = 0; sensor < sealed.size(); ++sensor) {
    for (const FeedId id : feeds.of_sensor(sensor))
      lower(direct_limits_[feeds[id].target], {sealed[sensor], sensor}, feeds[id].reach);
  }
  limits_ = direct_limits_;
  for (bool lowered = !sealed.empty(); lowered;) {
    lowered = false;
    for (FeedId id = 0; id < feeds.size() && feeds[id].kind == Feed::Kind::kLink; ++id)
      lowered |= lower(limits_[feeds[id].target], limits_[feeds[id].source], feeds[id].reach);
  }
}

std::string Horizon::lack(ModuleId module, Tick end, const std::string& node) const {
  const Limit& limit = limits_[module];
  const Tick from = sealed_[limit.sensor];
  return fmt::format("the input log lacks ticks {} to {} of sensor {}, which {} has taken in", from,
                     from + end - limit.end - 1, model_.sensors[limit.sensor].name, node);
}

}  // namespace myelin
