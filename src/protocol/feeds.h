// Links, sensors and actuators all travel the same way: as frames of a numbered feed.
#pragma once

#include "model/wiring.h"
#include "protocol/batch.h"
#include "protocol/plan.h"
#include "protocol/raster.h"

namespace myelin {

using FeedId = std::uint32_t;  // links, then sensors, then actuators
inline constexpr FeedId kNoFeed = UINT32_MAX;
inline constexpr Tick kMaxFrameTicks = 1024;

// A feed's data for ticks [from, to), and the promise that there is no other. Empty, it is a null message.
struct Frame {
  FeedId feed = 0;
  Tick from = 0;
  Tick to = 0;
  Bytes data;
  MYELIN_FIELDS(feed, from, to, data)
};

struct Feed {
  enum class Kind : std::uint8_t { kLink, kSensor, kActuator };
  Kind kind = Kind::kLink;
  std::uint32_t index = 0;  // among its kind
  ModuleId source = 0;      // not of a sensor
  ModuleId target = 0;      // not of an actuator
  Tick reach = 0;           // the target needs the feed's tick k to compute tick k + reach
  Cadence cadence;
  std::uint32_t width = 0;           // the source's spike_width(), the channels, or 0: any number of values
  std::vector<NeuronRange> senders;  // of a link: the spikes that cross it
  bool of_samples = false;           // a sensor's, but not of interventions: see sample_rows.h

  Bytes encode(const Raster& raster) const;
  // Overwrites `raster`. Throws DecodeError.
  void decode(ByteView data, Tick from, Tick to, Raster& raster) const;
};

// Without its number and its target.
Feed feed_of(const Sensor& sensor);

class Feeds {
 public:
  // The plan decides only the cadences.
  Feeds(const Model& model, const Wiring& wiring, const Plan& plan = {});

  std::size_t size() const { return feeds_.size(); }
  const Feed& operator[](FeedId feed) const { return feeds_[feed]; }
  // One for each part that it drives.
  auto of_sensor(std::uint32_t sensor) const {
    return std::views::iota(first_of_sensor_[sensor], first_of_sensor_[sensor + 1]);
  }
  FeedId of_actuator(std::uint32_t actuator) const { return first_of_sensor_.back() + actuator; }
  // A module's incoming links, then its sensors.
  const std::vector<FeedId>& into(ModuleId module) const { return into_[module]; }

 private:
  std::vector<Feed> feeds_;
  std::vector<std::vector<FeedId>> into_;
  std::vector<FeedId> first_of_sensor_;  // and the end
};

std::string describe_link(const ModuleSpec& source, const ModuleSpec& target);
// Such as "link v1 -> v2" or "sensor range".
std::string describe(const Feed& feed, const Model& model);

}  // namespace myelin
