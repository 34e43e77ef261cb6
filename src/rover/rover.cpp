#include "rover/rover.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace myelin {
namespace {

constexpr std::size_t kMostMarks = 2500;

// A row is rounded, and a body that is inside a surface could never leave it.
Point clear_of_surfaces(Point position) {
  constexpr double kClear = kBodyRadius + 1e-6;
  for (int side = 0; side < 2; ++side) {  // of a corner
    const Surface surface = standard_arena().nearest_surface(position);
    if (surface.distance < kClear) position += (kClear - surface.distance) * surface.normal;
  }
  return position;
}

RoverFigures fresh_figures(const RunOptions& options) {
  const Tick from = options.forked_at.value_or(options.first_tick);
  return {.from = options.forked_at.value_or(0), .samples = {.gap_from = from}};
}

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

Rover::Rover(const RunFolder& folder)
    : folder_(folder.path()),
      rays_(folder.setup()->model.sensors[rover_sensor(folder.setup()->model)].channels),
      first_tick_(folder.setup()->options.first_tick),
      exact_end_(saves_stubs(folder.setup()->options)),
      earlier_(read_figures(folder_)),
      figures_(earlier_.value_or(fresh_figures(folder.setup()->options))),
      body_(standard_arena(), figures_.body) {}

void Rover::go_on_at(Tick tick) {
  // While the nodes were down, the last rover drove on through ticks that are now to be done again.
  const std::vector<Waypoint> undone = read_path_between(folder_, tick + 1, kMaxTick);
  cut_path(folder_, tick);
  if (earlier_ && (undone.empty() || !earlier_->marks.empty())) {
    figures_ = read_figures(folder_, tick).value_or(figures_);
    path_end_ = read_path_between(folder_, tick, tick).empty() ? -1 : tick;
  } else {
    go_back_to(read_path(folder_));
    Point last = figures_.body.position;
    for (const Waypoint& point : undone)
      figures_.body.distance -= std::abs(point.position - std::exchange(last, point.position));
    figures_.body.distance = std::max(figures_.body.distance, 0.0);
  }
  body_ = {standard_arena(), figures_.body};
  next_tick_ = tick;
  figures_.marks.push_back(mark());
}

Tick Rover::begin_again() {
  const Tick from = std::max(first_tick_, round_down(figures_.from, kWaypointTicks));
  figures_ = {.from = figures_.from, .samples = {.gap_from = std::max(from, figures_.from)}};
  unwritten_path_ = read_path_between(folder_, 0, kMaxTick);
  if (!unwritten_path_.empty()) files_stay_until_ = unwritten_path_.back().tick;
  std::erase_if(unwritten_path_, [&](const Waypoint& point) { return point.tick > from; });
  replaces_path_ = true;
  go_back_to(unwritten_path_);
  body_ = {standard_arena(), figures_.body};
  next_tick_ = from;
  // Without an exact end, even a finished drive is ahead of the saved ticks.
  if (exact_end_) figures_.marks.push_back(mark());
  return from;
}

void Rover::go_back_to(std::span<const Waypoint> path) {
  const BodyState start;
  const Waypoint last = path.empty() ? Waypoint{-1, start.position, start.heading} : path.back();
  path_end_ = last.tick;
  figures_.body.position = clear_of_surfaces(last.position);
  figures_.body.heading = last.heading;
  figures_.body.collisions = last.collisions;
  figures_.body.contact = last.collisions == 0
                              ? std::nullopt
                              : contact_at(standard_arena(), figures_.body.position, last.heading);
}

void Rover::take(const ActuatorValue& wheels) {
  const std::scoped_lock lock(mutex_);
  coming_.emplace_back(wheels.tick, WheelRates{wheels.values[0], wheels.values[1]});
  if (wheels.tick < figures_.from) return;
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
  if (tick < figures_.from) return;  // a fork sets out from its parent's last waypoint
  ++figures_.samples.sent;
  figures_.samples.accept(tick);
}

void Rover::move(Tick tick) {
  const std::scoped_lock lock(mutex_);
  const BodyState& state = body_.state();
  if (tick % kWaypointTicks == 0 && tick > path_end_) {
    unwritten_path_.push_back({tick, state.position, state.heading, state.collisions});
  }
  for (; !coming_.empty() && coming_.front().first < tick; coming_.pop_front())
    wheels_ = coming_.front().second;
  body_.step(wheels_);
  next_tick_ = tick + 1;
  std::vector<RoverMark>& marks = figures_.marks;
  // A fork sets out from its parent's last waypoint, and the way from there is not its own.
  if (tick < figures_.from) {
    BodyState uncounted = state;
    uncounted.distance = 0;
    uncounted.contact_ticks = 0;
    body_ = {standard_arena(), uncounted};
  }
  // A stop ends the run with a block.
  if (marks.empty() || (next_tick_ % kWaypointTicks != 0 && next_tick_ % kBlockTicks != 0)) return;
  marks.push_back(mark());
  // A run goes on from its saved tick or its sealed one, which are near the ends.
  if (marks.size() > kMostMarks) marks.erase(marks.begin() + kMostMarks / 2);
}

void Rover::note_saved(Tick tick) {
  const std::scoped_lock lock(mutex_);
  saved_ = tick;
  std::vector<RoverMark>& marks = figures_.marks;
  while (marks.size() > 1 && marks[1].tick <= tick) marks.erase(marks.begin());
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
  if (files_stay_until_ && next_tick_ <= *files_stay_until_) return;
  RoverFigures figures = figures_;
  figures.body = body_.state();
  if (next_tick_ <= saved_) figures.marks.clear();
  if (!figures.marks.empty()) figures.marks.push_back(mark());
  auto write = [folder = folder_, figures = std::move(figures), path = std::exchange(unwritten_path_, {}),
                whole = std::exchange(replaces_path_, false)] {
    whole ? write_path(folder, path) : extend_path(folder, path);
    write_figures(folder, figures);
  };
  lock.unlock();
  writing_ = std::async(std::launch::async, std::move(write));
}

void Rover::write_files() {
  if (writing_.valid()) writing_.get();
  write_files_in_background();
  if (writing_.valid()) writing_.get();
}

}  // namespace myelin
