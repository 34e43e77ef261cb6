#include "protocol/feeds.h"

#include "placement/batch.h"

namespace myelin {

Bytes Feed::encode(const Raster& raster) const {
  return kind == Kind::kLink ? encode_spikes(raster, width) : encode_values(raster);
}

void Feed::decode(ByteView data, Tick from, Tick to, Raster& raster) const {
  if (kind != Kind::kLink) return decode_values(data, from, to, width, raster);
  decode_spikes(data, from, to, width, raster);
  for (Tick tick = from; tick < to && !data.empty(); ++tick) {
    const auto fired = raster.at(tick);
    MYELIN_WELL_FORMED(count_within(fired, senders) == fired.size());
  }
}

Feeds::Feeds(const Model& model, const Wiring& wiring)
    : into_(model.modules.size()),
      first_sensor_(wiring.links.size()),
      first_actuator_(first_sensor_ + model.sensors.size()) {
  for (const Link& link : wiring.links) {
    into_[link.target].push_back(feeds_.size());
    feeds_.push_back({.kind = Feed::Kind::kLink,
                      .index = static_cast<LinkId>(feeds_.size()),
                      .source = link.source,
                      .target = link.target,
                      .reach = link.reach,
                      .batch = batch_ticks(link.reach),
                      .calm_batch = calm_batch_ticks(link.reach),
                      .width = model.modules[link.source].size(),
                      .senders = link.senders});
  }
  for (std::uint32_t index = 0; const Sensor& sensor : model.sensors) {
    into_[sensor.to.module].push_back(feeds_.size());
    feeds_.push_back({.kind = Feed::Kind::kSensor,
                      .index = index++,
                      .target = sensor.to.module,
                      .reach = sensor.delay,
                      .width = sensor.channels});
  }
  for (std::uint32_t index = 0; const Actuator& actuator : model.actuators) {
    feeds_.push_back({.kind = Feed::Kind::kActuator,
                      .index = index++,
                      .source = actuator.from.module,
                      .width = actuator.channels});
  }
}

std::string describe(const Feed& feed, const Model& model) {
  if (feed.kind == Feed::Kind::kSensor) return "sensor " + model.sensors[feed.index].name;
  if (feed.kind == Feed::Kind::kActuator) return "actuator " + model.actuators[feed.index].name;
  return "link " + model.modules[feed.source].name + " -> " + model.modules[feed.target].name;
}

}  // namespace myelin
