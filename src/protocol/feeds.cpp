#include "protocol/feeds.h"

#include "protocol/sample_rows.h"

namespace myelin {

Bytes Feed::encode(const Raster& raster) const {
  if (kind == Kind::kLink) return encode_link_spikes(raster, width);
  if (of_samples) return encode_samples(raster, width);
  return width == 0 ? encode_lists(raster) : encode_values(raster);
}

void Feed::decode(ByteView data, Tick from, Tick to, Raster& raster) const {
  if (of_samples) return decode_samples(data, from, to, width, raster);
  if (width == 0) return decode_lists(data, from, to, raster);
  if (kind != Kind::kLink) return decode_values(data, from, to, width, raster);
  decode_spikes(data, from, to, width, raster);
  for (Tick tick = from; tick < to && !data.empty(); ++tick) {
    const auto fired = raster.at(tick);
    MYELIN_WELL_FORMED(count_within(fired, senders) == fired.size());
  }
}

Feed feed_of(const Sensor& sensor) {
  return {.kind = Feed::Kind::kSensor,
          .reach = sensor.delay,
          .width = sensor.holds() ? sensor.channels : 0,
          .of_samples = !sensor.takes_interventions()};
}

Feeds::Feeds(const Model& model, const Wiring& wiring, const Plan& plan) : into_(wiring.modules.size()) {
  const double heavy = heavy_cores(plan.work);
  for (const Link& link : wiring.links) {
    const double cores = plan.work.empty() ? 0 : std::max(plan.work[link.source], plan.work[link.target]);
    into_[link.target].push_back(feeds_.size());
    feeds_.push_back(
        {.kind = Feed::Kind::kLink,
         .index = static_cast<LinkId>(feeds_.size()),
         .source = link.source,
         .target = link.target,
         .reach = link.reach,
         .cadence = cadence_of(link, plan.one_way_ms, plan.departures, cores >= heavy, plan.relayed),
         .width = spike_width(model.module_of(link.source)),
         .senders = spike_ranges(link.senders, link.source_steps)});
  }
  for (std::uint32_t index = 0; const Sensor& sensor : model.sensors) {
    first_of_sensor_.push_back(feeds_.size());
    for (const ModuleId part : wiring.sensor_targets[index]) {
      into_[part].push_back(feeds_.size());
      Feed& feed = feeds_.emplace_back(feed_of(sensor));
      feed.index = index;
      feed.target = part;
    }
    ++index;
  }
  first_of_sensor_.push_back(feeds_.size());
  for (std::uint32_t index = 0; const Actuator& actuator : model.actuators) {
    feeds_.push_back({.kind = Feed::Kind::kActuator,
                      .index = index++,
                      .source = part_of(model, actuator),
                      .width = actuator.channels});
  }
}

std::string describe_link(const ModuleSpec& source, const ModuleSpec& target) {
  return "link " + source.name + " -> " + target.name;
}

std::string describe(const Feed& feed, const Model& model) {
  if (feed.kind == Feed::Kind::kSensor) return "sensor " + model.sensors[feed.index].name;
  if (feed.kind == Feed::Kind::kActuator) return "actuator " + model.actuators[feed.index].name;
  return describe_link(model.module_of(feed.source), model.module_of(feed.target));
}

}  // namespace myelin
