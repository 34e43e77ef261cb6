#include "rover/rover.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace myelin {
namespace {

constexpr Tick kWaypointTicks = 50;

}  // namespace

std::uint32_t rover_sensor(const Model& model) {
  const auto sensor = std::ranges::find(model.sensors, kRangeSensor, &Sensor::name);
  if (sensor == model.sensors.end())
    throw InputError("the rover needs a sensor named \"range\" in the model");
  const auto wheels = std::ranges::find(model.actuators, kWheelsActuator, &Actuator::name);
  if (wheels == model.actuators.end() || wheels->channels != 2) {
    throw InputError("the rover needs an actuator named \"wheels\" with 2 channels in the model");
  }
  return sensor - model.sensors.begin();
}

std::optional<std::uint32_t> rover_bumper(const Model& model) {
  const auto bumper = std::ranges::find_if(model.sensors, is_bumper);
  if (bumper == model.sensors.end()) return std::nullopt;
  if (bumper->channels != 2) throw InputError("the rover's sensor \"bumper\" needs 2 channels");
  return bumper - model.sensors.begin();
}

Rover::Rover(const RunFolder& folder, const std::optional<RoverFigures>& earlier)
    : folder_(folder.path()),
      rays_(folder.setup()->model.sensors[rover_sensor(folder.setup()->model)].channels),
      figures_(earlier.value_or(RoverFigures{.samples = {.gap_from = folder.setup()->options.first_tick}})),
      body_(standard_arena(), figures_.body) {
  if (!earlier) begin_path(folder_);
}

void Rover::take(const ActuatorValue& wheels) {
  const std::scoped_lock lock(mutex_);
  wheels_ = {wheels.values[0], wheels.values[1]};
  ++figures_.actuator_ticks;
  if (wheels.lateness) figures_.actuator_lateness.add(*wheels.lateness);
}

void Rover::send_sample(Connection& connection, Tick tick) {
  std::unique_lock lock(mutex_);
  std::vector<float> ranges = body_.sense(rays_);
  lock.unlock();
  Receipt receipt = connection.send(kRangeSensor, tick, std::move(ranges));
  lock.lock();
  unanswered_.push_back({tick, std::move(receipt)});
  ++figures_.samples.sent;
}

void Rover::send_bumper(Connection& connection, Tick tick) {
  std::unique_lock lock(mutex_);
  std::vector<float> levels = body_.bumper();
  lock.unlock();
  connection.send(kBumperSensor, tick, std::move(levels));
}

void Rover::count_as_accepted(Tick tick) {
  const std::scoped_lock lock(mutex_);
  ++figures_.samples.sent;
  figures_.samples.accept(tick);
}

void Rover::move(Tick tick) {
  const std::scoped_lock lock(mutex_);
  const BodyState& state = body_.state();
  if (tick % kWaypointTicks == 0) {
    unwritten_path_.push_back({tick, state.position, state.heading, state.collisions});
  }
  body_.step(wheels_);
}

std::size_t Rover::collect_answers() {
  const std::scoped_lock lock(mutex_);
  for (; !unanswered_.empty() && unanswered_.front().receipt.done(); unanswered_.pop_front()) {
    count_answer(unanswered_.front());
  }
  return unanswered_.size();
}

void Rover::close_gap(Tick tick) {
  const std::scoped_lock lock(mutex_);
  figures_.samples.reach(tick);
}

void Rover::count_answer(const Sent& sent) {
  try {
    if (sent.receipt.result() == Receipt::Outcome::kAccepted) {
      figures_.samples.accept(sent.tick);
    } else {
      ++figures_.samples.late;
      figures_.samples.reach(sent.tick + 1);
    }
  } catch (const InputError&) {
    // Another sample stands for the tick, or the log no longer remembers it.
    figures_.samples.reach(sent.tick + 1);
  } catch (const RunError&) {
    return;  // the run ended first, so the tick may not be part of it
  }
}

void Rover::write_files_in_background() {
  if (writing_.valid()) {
    if (writing_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    writing_.get();
  }
  std::unique_lock lock(mutex_);
  figures_.body = body_.state();
  auto write = [folder = folder_, figures = figures_, path = std::exchange(unwritten_path_, {})] {
    extend_path(folder, path);
    write_figures(folder, figures);
  };
  lock.unlock();
  writing_ = std::async(std::launch::async, std::move(write));
}

void Rover::write_files() {
  if (writing_.valid()) writing_.get();
  write_files_in_background();
  writing_.get();
}

}  // namespace myelin
