#include "rover/inherited_drive.h"

#include <thread>

#include "rover/rover.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

// A replay has figures only if its source drove so.
bool drives_in_lockstep(const Setup& setup) {
  const auto& sensors = setup.model.sensors;
  const auto range = std::ranges::find(sensors, kRangeSensor, &Sensor::name);
  return range != sensors.end() && setup.options.sensor_modes[range - sensors.begin()] != SensorMode::kLive;
}

// A rover that is still driving writes once a second.
void await_path(const fs::path& run, Tick tick) {
  constexpr int kLooks = 200;
  for (int look = 0; look < kLooks && data_in_use(run, run_file::kRoverLock) &&
                     read_path_between(run, round_down(tick, kWaypointTicks), kMaxTick).empty();
       ++look) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

}  // namespace

void inherit_drive(const RunFolder& parent, const Setup& fork, const fs::path& folder) {
  if (!is_regular_file(parent.path() / run_file::kRoverPath)) return;
  const Tick at = fork.options.forked_at.value_or(fork.options.end);
  await_path(parent.path(), at - 1);
  write_path(folder, read_path_between(parent.path(), 0, at));
  if (!drives_in_lockstep(*parent.setup()) || !drives_in_lockstep(fork)) return;
  // Such a drive can be made again from the record, which gives the pose exactly.
  if (const std::optional<RoverFigures> figures = read_figures(parent.path()); figures && figures->from <= at)
    write_figures(folder, {.from = figures->from});
}

}  // namespace myelin
