// What the rover keeps in a run's folder.
#pragma once

#include <filesystem>
#include <optional>

#include "client/reports/histogram.h"
#include "client/reports/sample_tally.h"
#include "rover/body.h"

namespace myelin {

inline constexpr Tick kWaypointTicks = 50;

// The figures before a tick.
struct RoverMark {
  Tick tick = 0;
  BodyState body;
  std::int64_t samples_sent = 0;
};

struct RoverFigures {
  Tick from = 0;  // the counts begin here, or with the run. The path before is inherited
  BodyState body;
  SampleTally samples;
  std::int64_t actuator_ticks = 0;
  Histogram actuator_lateness;
  std::vector<RoverMark> marks;  // of a drive that is ahead of the saved ticks
};

struct Waypoint {
  Tick tick = 0;
  Point position;
  double heading = 0;
  std::int64_t collisions = 0;  // so far
};

// All of these throw RunError.

// Nothing if no rover has driven in this run. What its marks show of the ticks from `before` on is taken
// back.
std::optional<RoverFigures> read_figures(const std::filesystem::path& run, Tick before = INT64_MAX);
// A reader sees the old figures or the new ones, whole.
void write_figures(const std::filesystem::path& run, const RoverFigures& figures);

std::vector<Waypoint> read_path(const std::filesystem::path& run);
// Both ends included, without reading the rest. Empty if there is no path.
std::vector<Waypoint> read_path_between(const std::filesystem::path& run, Tick from, Tick to);
// How many there were in each `period` from `from` on. The last may be cut short by `to`.
std::vector<std::int64_t> collisions_by_period(const std::filesystem::path& run, Tick from, Tick to,
                                               Tick period);
void write_path(const std::filesystem::path& run, std::span<const Waypoint> waypoints);
// Drops the rows after `tick`, and one that was cut short. Makes the file if there is none.
void cut_path(const std::filesystem::path& run, Tick tick);
void extend_path(const std::filesystem::path& run, std::span<const Waypoint> waypoints);

}  // namespace myelin
