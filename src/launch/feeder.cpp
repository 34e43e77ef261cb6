#include "launch/feeder.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "client/connection.h"
#include "client/log_reader.h"
#include "launch/local_processes.h"
#include "launch/this_machine.h"

namespace myelin {
namespace {

constexpr Tick kBatchesInFlight = 4;
constexpr Tick kMostBatchTicks = 1024;
constexpr Tick kBatchValues = 1 << 18;
constexpr Nanos kTimeToGiveUp = 60 * kSecond;
static_assert((kBatchesInFlight + 1) * kMostBatchTicks < msg::kMaxTicksAhead);

using Batch = std::vector<std::pair<std::uint32_t, msg::Offer>>;  // with their sensors

class Feeder {
 public:
  explicit Feeder(const RunFolder& replay) : inputs_(source_of(replay)), connection_(replay) {}

  void run() {
    if (!await([](const ClusterView& view) { return view.known(); })) return;
    const Progress start = connection_.progress();
    check_inputs_reach(connection_.setup(), inputs_.progress(), start.end);
    Tick channels = 0;
    for (const Sensor& sensor : connection_.setup().model.sensors) channels += sensor.channels;
    const Tick step = std::clamp<Tick>(kBatchValues / channels, 1, kMostBatchTicks);
    const Tick window = kBatchesInFlight * step * std::ssize(start.sealed);

    next_ = inputs_.next();
    // The last block is computed whole, so the log may want the inputs of a few ticks past the end.
    const Tick stop = round_up(start.end, kBlockTicks);
    for (Tick from = std::ranges::min(start.sealed); from < stop; from += step) {
      Batch batch = read(from, std::min(from + step, stop), start.sealed);
      if (!await([&](const ClusterView&) { return unanswered_ < window; })) return;
      send(batch, start.end);
    }
    await([](const ClusterView&) { return false; });
  }

 private:
  Batch read(Tick from, Tick to, const std::vector<Tick>& sealed) {
    while (next_ && next_->sample.tick < from) next_ = inputs_.next();
    Batch batch;
    for (Tick tick = from; tick < to; ++tick) {
      for (std::uint32_t sensor = 0; sensor < sealed.size(); ++sensor) {
        msg::Offer offer{{tick, {}}, msg::Offer::Kind::kNothing};
        if (next_ && next_->sample.tick == tick && next_->sensor == sensor) {
          offer = {std::move(next_->sample),
                   next_->late ? msg::Offer::Kind::kLate : msg::Offer::Kind::kSample};
          next_ = inputs_.next();
        }
        if (tick >= sealed[sensor]) batch.emplace_back(sensor, std::move(offer));
      }
    }
    return batch;
  }

  void send(Batch& batch, Tick end) {
    const auto answered = [this, end](const std::optional<msg::Answer>& answer) {
      --unanswered_;
      if (answer && answer->tick < end && answer->outcome == msg::Answer::Outcome::kError)
        refusal_ = answer->error;
    };
    connection_.with_client([&](Client& client) {
      unanswered_ += std::ssize(batch);
      for (auto& [sensor, offer] : batch) client.sensor(sensor).offer(std::move(offer), answered, true);
    });
  }

  // False if the replay is over first.
  bool await(const std::function<bool(const ClusterView&)>& ready) {
    bool ended = false;
    std::string error;
    const auto done = [&](const ClusterView& view) {
      ended = view.ended();
      error = view.last_contact() < monotonic_now() - kTimeToGiveUp ? "no node answers" : refusal_;
      return ended || !error.empty() || ready(view);
    };
    while (!connection_.wait_until(done, kSecond)) {
    }
    if (!ended && !error.empty()) throw RunError("cannot replay an input: " + error);
    return !ended;
  }

  InputReader inputs_;
  std::optional<Input> next_;
  // These two belong to the connection's client.
  Tick unanswered_ = 0;
  std::string refusal_;
  Connection connection_;
};

}  // namespace

void check_inputs_reach(const Setup& source, const Progress& progress, Tick end) {
  if (source.model.sensors.empty() || end <= progress.saved) return;
  const Tick first = source.options.first_tick;
  throw InputError(fmt::format("cannot replay {} ticks: the input log covers only {}", end - first,
                               progress.saved - first));
}

RunFolder source_of(const RunFolder& replay) {
  RunFolder source = RunFolder::open(replay.manifest().source);
  if (std::to_string(source.setup()->id) != replay.manifest().options.at(kSourceIdOption)) {
    throw InputError(source.path().string() + " no longer holds the run that is being replayed");
  }
  return source;
}

void feed_replay(const RunFolder& replay) {
  const std::vector<SensorMode>& modes = replay.setup()->options.sensor_modes;
  if (modes.empty() || modes[0] != SensorMode::kReplay) throw InputError("this run takes no replayed inputs");
  Feeder(replay).run();
}

}  // namespace myelin
