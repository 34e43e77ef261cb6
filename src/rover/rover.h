// The rover's side of a run, apart from time: its body, the samples that it has sent, and its files.
#pragma once

#include <deque>
#include <future>
#include <mutex>

#include "client/connection.h"
#include "rover/rover_files.h"

namespace myelin {

inline constexpr const char* kBumperSensor = "bumper";
inline constexpr const char* kWheelsActuator = "wheels";

inline bool is_bumper(const Sensor& sensor) {
  return sensor.name == kBumperSensor && sensor.kind == Sensor::Kind::kLevel;
}

// The index of the range sensor. Throws InputError unless the model has it, and the wheels.
std::uint32_t rover_sensor(const Model& model);
// The same for the bumper, which only a model that learns from it has.
std::optional<std::uint32_t> rover_bumper(const Model& model);

class Rover {
 public:
  // It must outlive the connection that calls it.
  explicit Rover(const RunFolder& folder);

  // One of these comes first. This goes on from where the last rover was at that tick, with its counts.
  void go_on_at(Tick tick);
  // This goes back to where the run's own drive began, and gives that tick. The files stay as they are until
  // it has come as far as their path, or the drive is over.
  Tick begin_again();
  void end_drive() { files_stay_until_.reset(); }

  void take(const ActuatorValue& wheels);

  void send_sample(Connection& connection, Tick tick);
  // Its answers are not counted.
  void send_bumper(Connection& connection, Tick tick);
  // For a tick whose sample the run already has from an earlier rover that drove the same way.
  void count_as_accepted(Tick tick);
  // Moves for one tick at the newest wheel rates that have come and are due. It waits for none.
  void move(Tick tick);

  // Counts the answers that have come. Returns how many samples are still without one.
  std::size_t collect_answers();
  // Nothing before `tick` will be accepted any more.
  void close_gap(Tick tick);

  // No tick before this one will be undone.
  void note_saved(Tick tick);

  // On another thread, so that a slow disk delays no sample. Does nothing while the last write is under way.
  void write_files_in_background();
  void write_files();

 private:
  struct Sent {
    Tick tick = 0;
    Receipt receipt;
  };

  void count_answer(const Sent& sent);
  // To its last row.
  void go_back_to(std::span<const Waypoint> path);
  RoverMark mark() const { return {next_tick_, body_.state(), figures_.samples.sent}; }

  std::filesystem::path folder_;
  std::size_t rays_;
  Tick first_tick_;
  bool exact_end_;
  std::optional<RoverFigures> earlier_;
  RoverFigures figures_;
  Body body_;
  std::deque<Sent> unanswered_;
  Tick path_end_ = -1;  // the tick of its last row
  std::vector<Waypoint> unwritten_path_;
  bool replaces_path_ = false;  // with those, at the next write
  std::optional<Tick> files_stay_until_;
  Tick next_tick_ = 0;
  Tick saved_ = 0;
  std::future<void> writing_;
  WheelRates wheels_;
  std::deque<std::pair<Tick, WheelRates>> coming_;  // modules compute ahead of the clock
  // For all but `writing_`. The connection's thread takes it, so it is not held while calling the connection.
  std::mutex mutex_;
};

}  // namespace myelin
