#include "fork/logged_samples.h"

#include "control/input_log/ledger.h"

namespace myelin {

LoggedSamples::LoggedSamples(const Setup& run, const std::vector<std::uint32_t>& sensors, Tick tick)
    : run_(run) {
  for (const std::uint32_t sensor : sensors) {
    Track& ticks = feeds_[sensor].ticks;
    ticks.reset(tick - run.model.sensors[sensor].delay);
    while (ticks.to() < run.options.first_tick) ticks.push({});
  }
}

void LoggedSamples::read_from(StreamReader reader) {
  stream_.reset();
  reader_ = std::move(reader);
}

Entry LoggedSamples::next_entry() {
  if (position_ >= piece_.to) {
    if (!stream_) stream_ = reader_->open({kLogStream, position_, reader_->progress().entries});
    std::optional<ItemRange> piece = reader_->next(stream_);
    if (!piece) throw RunError("the nodes that answer have less of the input log than the run saved");
    piece_ = std::move(*piece);
  }
  return decode_entry(piece_.items.at(position_++ - piece_.from));
}

void LoggedSamples::cover(Tick from, Tick to) {
  for (auto& [sensor, wanted] : feeds_) {
    const Tick delay = run_.model.sensors[sensor].delay;
    wanted.ticks.drop_before(from - delay);
    while (wanted.ticks.to() < to - delay) {
      const Entry entry = next_entry();
      const auto* seal = std::get_if<entry::Seal>(&entry);
      if (seal == nullptr || !feeds_.contains(seal->sensor)) continue;
      SensorFeed& feed = feeds_[seal->sensor];
      Raster sealed(seal->from);
      run_.model.sensors[seal->sensor].takes_interventions()
          ? InterventionBook::feed(*seal, feed.waiting, sealed)
          : feed_samples(*seal, sealed);
      MYELIN_WELL_FORMED(seal->from <= feed.ticks.to());
      feed.ticks.extend(sealed);
    }
  }
}

}  // namespace myelin
