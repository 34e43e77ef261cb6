// The input log's samples as modules take them in: a feed for each sensor.
#pragma once

#include "control/input_log/intervention_book.h"
#include "realtime/track.h"

namespace myelin {

class SampleFeeds {
 public:
  // Keeps only what ticks from `tick` on need of those sensors. `run` must outlive this.
  SampleFeeds(const Setup& run, const std::vector<std::uint32_t>& sensors, Tick tick);

  // Each of the log's entries, from its first on. Throws DecodeError.
  void take(const Entry& entry);
  // Whether the feeds hold what the ticks before that one take in.
  bool reach(Tick tick) const;
  void drop_before(Tick tick);
  const Track& feed(std::uint32_t sensor) const { return feeds_.at(sensor).ticks; }

 private:
  struct SensorFeed {
    Track ticks;
    InterventionBook::Waiting waiting;
  };

  const Setup& run_;
  std::map<std::uint32_t, SensorFeed> feeds_;
};

}  // namespace myelin
