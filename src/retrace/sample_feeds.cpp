#include "retrace/sample_feeds.h"

#include "control/input_log/ledger.h"

namespace myelin {

SampleFeeds::SampleFeeds(const Setup& run, const std::vector<std::uint32_t>& sensors, Tick tick) : run_(run) {
  for (const std::uint32_t sensor : sensors) {
    Track& ticks = feeds_[sensor].ticks;
    ticks.reset(tick - run.model.sensors[sensor].delay);
    while (ticks.to() < run.options.first_tick) ticks.push({});
  }
}

void SampleFeeds::take(const Entry& entry) {
  const auto* seal = std::get_if<entry::Seal>(&entry);
  if (seal == nullptr) return;
  for (const std::uint32_t sensor : seal->sensors(run_.model.sensors.size())) {
    if (!feeds_.contains(sensor)) continue;
    SensorFeed& feed = feeds_[sensor];
    Raster sealed(seal->from);
    run_.model.sensors[sensor].takes_interventions() ? InterventionBook::feed(*seal, feed.waiting, sealed)
                                                     : feed_samples(run_, *seal, sealed);
    MYELIN_WELL_FORMED(seal->from <= feed.ticks.to());
    feed.ticks.extend(sealed);
  }
}

bool SampleFeeds::reach(Tick tick) const {
  return std::ranges::all_of(feeds_, [&](const auto& feed) {
    return feed.second.ticks.to() >= tick - run_.model.sensors[feed.first].delay;
  });
}

void SampleFeeds::drop_before(Tick tick) {
  for (auto& [sensor, feed] : feeds_) feed.ticks.drop_before(tick - run_.model.sensors[sensor].delay);
}

}  // namespace myelin
