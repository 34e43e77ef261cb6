// The input log as modules take it in: a feed for each sensor.
#pragma once

#include "client/stream_reader.h"
#include "control/input_log/intervention_book.h"
#include "realtime/track.h"

namespace myelin {

class LoggedSamples {
 public:
  // Keeps only what ticks from `tick` on need of those sensors. `run` must outlive this.
  LoggedSamples(const Setup& run, const std::vector<std::uint32_t>& sensors, Tick tick);

  // Later entries come from this reader, whose run has saved the ticks that will be asked for.
  void read_from(StreamReader reader);
  // Makes the feeds hold what ticks [from, to) take in. Throws RunError.
  void cover(Tick from, Tick to);
  const Track& feed(std::uint32_t sensor) const { return feeds_.at(sensor).ticks; }

 private:
  struct SensorFeed {
    Track ticks;
    InterventionBook::Waiting waiting;
  };

  Entry next_entry();

  const Setup& run_;
  std::map<std::uint32_t, SensorFeed> feeds_;
  std::optional<StreamReader> reader_;
  StreamReader::Handle stream_;
  ItemRange piece_;
  std::int64_t position_ = 0;  // of the next entry
};

}  // namespace myelin
