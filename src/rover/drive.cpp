#include "rover/drive.h"

#include <atomic>
#include <thread>

#include "base/errors.h"
#include "client/folder/run_files.h"
#include "platform/posix/posix_files.h"
#include "rover/rover.h"

namespace myelin {
namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::nanoseconds;

// In lockstep the wheels follow the actuator this many ticks behind. That keeps the nodes busy while samples
// are on their way, and lets the rover supply the last block's, past the last actuator value.
constexpr Tick kLockstepLag = kBlockTicks;
constexpr Nanos kLookInterval = 20 * kMillisecond;
constexpr Nanos kOverdueAfter = kTickLength / 2;
constexpr auto kWriteInterval = std::chrono::seconds(1);
constexpr Nanos kLongestSilence = 60 * kSecond;
constexpr std::size_t kMostUnanswered = 10'000;  // bounds memory while the input log has no quorum

// The rover's time with one connection and one of the run's clocks.
class Stint {
 public:
  Stint(const RunFolder& folder, const std::function<bool()>& interrupted)
      : sensor_(rover_sensor(folder.setup()->model)),
        bumper_(rover_bumper(folder.setup()->model)),
        lockstep_(folder.setup()->options.sensor_modes[sensor_] == SensorMode::kLockstep),
        interrupted_(interrupted),
        rover_(folder),
        connection_(folder) {}
  Stint(const Stint&) = delete;
  ~Stint() { connection_.close_now(); }

  // True if the run goes on under a new clock.
  bool drive() {
    // Only in lockstep can a finished drive be made again.
    if (!await_contact() || (ended_ && !lockstep_)) return false;
    try {
      lockstep_ ? drive_in_lockstep() : drive_by_the_clock();
      while (carry_on() && !(ended_ && rover_.collect_answers() == 0)) rest(kMillisecond);
    } catch (const RunError&) {
      rover_.write_files();
      throw;
    }
    rover_.collect_answers();
    rover_.close_gap(progress_.saved);
    rover_.write_files();
    return new_clock_;
  }

 private:
  bool await_contact() {
    while (!known_ && !interrupted_()) {
      connection_.wait_until(&ClusterView::known, kLookInterval);
      look();
    }
    return known_;
  }

  void drive_by_the_clock() {
    const Tick from = progress_.sealed[sensor_];
    rover_.go_on_at(from);
    // Under a new clock, the next stint drives those ticks anew.
    connection_.with_client([&](Client& client) {
      client.sensor(sensor_).keep_to_one_clock();
      if (bumper_) client.sensor(*bumper_).keep_to_one_clock();
    });
    connection_.on_actuator(
        kWheelsActuator, [this](const ActuatorValue& value) { rover_.take(value); }, from);
    next_tick_ = from;
    const std::uint64_t clock = progress_.clock;
    connection_.on_tick(from, [this, clock](Tick tick) { return drive_tick(tick, clock); });
    while (carry_on() && !ended_) rest(drive_overdue_tick(clock));
  }

  // With the connection locked. False if the tick must wait.
  bool drive_tick(Tick tick, std::uint64_t clock) {
    if (tick < next_tick_) return true;
    const Progress progress = connection_.progress();
    if ((clock != 0 && progress.clock != clock) || tick >= progress.end) return false;
    if (interrupted_() || rover_.collect_answers() >= kMostUnanswered) return false;
    rover_.send_sample(connection_, tick);
    if (bumper_) rover_.send_bumper(connection_, tick);
    rover_.move(next_tick_++);
    return true;
  }

  // A busy or virtual machine wakes a thread too late now and then, but seldom two at once. Returns how long
  // to rest.
  Nanos drive_overdue_tick(std::uint64_t clock) {
    const Tick tick = next_tick_;
    const Nanos wait = connection_.time_until(tick).value_or(kLookInterval) + kOverdueAfter;
    if (wait > 0) return wait;
    bool driven = false;
    connection_.with_client([&](Client&) { driven = drive_tick(tick, clock); });
    return driven ? 0 : kLookInterval;
  }

  // Always from the drive's first tick, so that a restarted rover comes to be exactly where the last one was.
  void drive_in_lockstep() {
    const Tick first = first_live_tick(connection_.setup());
    const std::vector<Tick> unsealed = progress_.sealed;
    const Tick from = rover_.begin_again();
    ActuatorReader wheels = connection_.actuator(kWheelsActuator, std::max(first, from - kLockstepLag));
    for (Tick tick = from; takes(sensor_, tick) || takes(bumper_, tick);) {
      if (!carry_on()) return;
      if (tick >= first + kLockstepLag) {
        const std::optional<ActuatorValue> value = wheels.next(kLookInterval);
        if (!value && wheels.finished()) break;
        if (!value) continue;
        rover_.take(*value);
      }
      if (takes(sensor_, tick))
        tick < unsealed[sensor_] ? rover_.count_as_accepted(tick) : rover_.send_sample(connection_, tick);
      if (takes(bumper_, tick) && tick >= unsealed[bumper_.value()]) rover_.send_bumper(connection_, tick);
      rover_.move(tick++);
    }
    rover_.end_drive();
  }

  bool takes(std::optional<std::uint32_t> sensor, Tick tick) const {
    const Setup& setup = connection_.setup();
    return sensor && tick < inputs_end(setup.options, setup.model.sensors[*sensor], progress_.end);
  }

  static void rest(Nanos duration) {
    std::this_thread::sleep_for(nanoseconds(std::min(duration, kLookInterval)));
  }

  // Does the chores that are due. False once this stint must end early.
  bool carry_on() {
    const Clock::time_point now = Clock::now();
    if (now >= next_look_) {
      look();
      rover_.collect_answers();
      next_look_ = now + nanoseconds(kLookInterval);
    }
    if (now >= next_write_) {
      rover_.write_files_in_background();
      next_write_ = now + kWriteInterval;
    }
    return !interrupted_() && !new_clock_;
  }

  void look() {
    Nanos contact = 0;
    connection_.with_client([&](Client& client) {
      const ClusterView& view = client.cluster();
      new_clock_ = progress_.clock != 0 && view.progress().clock != progress_.clock;
      known_ = view.known() || view.stored();
      ended_ = view.ended();
      if (known_) progress_ = view.progress();
      contact = view.last_contact();
    });
    rover_.note_saved(progress_.saved);
    // Silence is counted in looks, so that a pause of this process does not add to it.
    silent_looks_ = contact == last_contact_ ? silent_looks_ + 1 : 0;
    last_contact_ = contact;
    if (!ended_ && silent_looks_ * kLookInterval > kLongestSilence) {
      throw RunError("no node of the run has answered for a minute");
    }
  }

  std::uint32_t sensor_;
  std::optional<std::uint32_t> bumper_;
  bool lockstep_;
  const std::function<bool()>& interrupted_;
  Rover rover_;
  std::atomic<Tick> next_tick_ = 0;  // of a drive by the clock
  Connection connection_;            // after the rover, which its thread calls

  Progress progress_;
  bool known_ = false;
  bool ended_ = false;
  bool new_clock_ = false;
  Nanos last_contact_ = 0;
  std::int64_t silent_looks_ = 0;
  Clock::time_point next_look_;
  Clock::time_point next_write_;
};

}  // namespace

void drive_rover(const std::filesystem::path& run, const std::function<bool()>& interrupted) {
  const RunFolder folder = RunFolder::open(run);
  const RunOptions& options = folder.setup()->options;
  const SensorMode mode = options.sensor_modes[rover_sensor(folder.setup()->model)];
  if (mode == SensorMode::kReplay) throw InputError("a replay takes no samples from a rover");
  if (mode == SensorMode::kLive && !options.paced) {
    throw InputError("an unpaced run waits for the rover only if it was started with --rover");
  }
  // Two would spoil each other's files.
  const auto only_rover = lock_path(run, run_file::kRoverLock);
  if (!only_rover) throw InputError("the run has a rover already");
  // Samples that were offered under an old clock are dropped with their connection.
  while (Stint(folder, interrupted).drive()) {
  }
}

void drop_undone_path(const std::filesystem::path& run, Tick saved) {
  try {
    // Without marks, the next rover needs those rows to go back by.
    const std::optional<RoverFigures> figures = read_figures(run);
    if (!figures || figures->marks.empty() || read_path_between(run, saved + 1, kMaxTick).empty()) return;
    Connection connection = connect(run);
    const std::uint32_t sensor = rover_sensor(connection.setup().model);
    Tick sealed = 0;
    const auto has_ended = [&](const ClusterView& view) {
      if (view.ended()) sealed = view.progress().sealed[sensor];
      return view.ended();
    };
    if (!connection.wait_until(has_ended, 10 * kSecond)) return;
    if (const auto only_rover = lock_path(run, run_file::kRoverLock)) cut_path(run, std::max(saved, sealed));
  } catch (const std::runtime_error&) {
    return;
  }
}

}  // namespace myelin
