#include "launch/feeder.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <span>

#include "base/errors.h"
#include "client/connection.h"
#include "client/log_reader.h"
#include "client/reading/open_ticks.h"
#include "launch/local_processes.h"
#include "launch/this_machine.h"

namespace myelin {
namespace {

constexpr Tick kBatchesInFlight = 4;
constexpr Tick kMostBatchTicks = 1024;
constexpr Tick kBatchValues = 1 << 18;
constexpr Tick kValuesInFlight = kBatchesInFlight * kBatchValues;
constexpr Nanos kTimeToGiveUp = 60 * kSecond;
static_assert((kBatchesInFlight + 1) * kMostBatchTicks < msg::kMaxTicksAhead);

using SensorOffer = std::pair<std::uint32_t, msg::Offer>;
using Batch = std::vector<SensorOffer>;

Tick tick_of(const SensorOffer& offer) { return offer.second.sample.tick; }
Tick values_in(std::span<const SensorOffer> offers) {
  Tick values = 0;
  for (const auto& [sensor, offer] : offers) values += std::ssize(offer.sample.values);
  return values;
}

InputReader inputs_of(const RunFolder& replay) {
  const RunFolder source = source_of(replay);
  std::optional inputs(InputReader::as_far_as_known(source));
  // In lock-step, ticks may be saved for one program while the other takes any time. They need no more input.
  const Tick end = source.setup()->options.lockstep ? inputs->progress().stepped() : inputs->progress().saved;
  while (await_seals(source, inputs->progress(), end)) inputs.emplace(source);
  return std::move(*inputs);
}

class Feeder {
 public:
  explicit Feeder(const RunFolder& replay) : inputs_(inputs_of(replay)), connection_(replay) {}

  void run() {
    if (!await([](const ClusterView& view) { return view.known(); })) return;
    const Progress start = connection_.progress();
    check_inputs_reach(connection_.setup(), inputs_.progress(), start.end);
    const Tick window = kBatchesInFlight * kMostBatchTicks * std::ssize(start.sealed);

    next_ = inputs_.next();
    const RunOptions& options = connection_.setup().options;
    const Tick stop = computed_end(options, start.end);
    // What the source has left open may yet get a sample, so it stays open here.
    decided_ = options.exact_end ? inputs_.progress().sealed : std::vector(sensors_.size(), stop);
    for (Tick from = std::ranges::min(start.sealed); from < stop;) {
      Batch batch = read(from, std::min(from + kMostBatchTicks, stop), start.sealed);
      const auto has_room = [&](const ClusterView&) {
        return unanswered_ < window && unanswered_values_ < kValuesInFlight;
      };
      if (!await(has_room)) return;
      // The last tick alone may have as many interventions as can wait.
      const auto rest = values_in(batch) > kValuesInFlight
                            ? std::ranges::lower_bound(batch, from - 1, {}, tick_of)
                            : batch.end();
      if (!feed({batch.begin(), rest}, start.end) || !feed({rest, batch.end()}, start.end)) return;
    }
    const auto has_all = [&](const ClusterView& view) {
      return unanswered_ == 0 && view.progress().saved >= start.end;
    };
    // With open ticks it would not finish by itself.
    if (await(has_all)) connection_.with_client([](Client& client) { client.commands().stop(); });
    await([](const ClusterView&) { return false; });
  }

 private:
  // The source may have got markers for ticks since the replay sealed them. The log takes none twice.
  Batch markers_before(Tick tick) {
    Batch batch;
    Tick values = 0;
    while (next_ && next_->sample.tick < tick && values < kBatchValues &&
           std::ssize(batch) < kMostBatchTicks) {
      if (next_->late && next_->sample.tick >= connection_.setup().options.first_tick)
        values += std::ssize(batch.emplace_back(next_->sensor, offer_of(*next_)).second.sample.values);
      next_ = inputs_.next();
    }
    return batch;
  }

  // Moves `tick` on to `stop`, or as far as fills a batch.
  Batch read(Tick& tick, Tick stop, const std::vector<Tick>& sealed) {
    Batch batch = markers_before(tick);
    if (!batch.empty()) return batch;
    for (Tick values = 0; tick < stop && values < kBatchValues; ++tick) {
      for (std::uint32_t sensor = 0; sensor < sealed.size(); ++sensor) {
        bool any = false;
        for (; next_ && next_->sample.tick == tick && next_->sensor == sensor; next_ = inputs_.next()) {
          any = true;
          if (tick >= sealed[sensor] || next_->late)
            values += std::ssize(batch.emplace_back(sensor, offer_of(*next_)).second.sample.values);
        }
        // An intervention does not end its tick.
        if (tick >= sealed[sensor] && tick < decided_[sensor] &&
            (!any || sensors_[sensor].takes_interventions()))
          batch.emplace_back(sensor, msg::Offer{{tick}, msg::Offer::Kind::kNothing});
      }
    }
    return batch;
  }

  msg::Offer offer_of(Input& input) {
    if (input.late) return {std::move(input.sample), msg::Offer::Kind::kLate};
    if (sensors_[input.sensor].holds()) {
      std::vector<float>& last = last_[input.sensor];
      if (std::ranges::equal(bytes_of(last), bytes_of(input.sample.values)))
        return {{input.sample.tick}, msg::Offer::Kind::kRepeat};
      last = input.sample.values;
    }
    return {std::move(input.sample)};
  }

  bool intervenes(const SensorOffer& offer) const {
    return sensors_[offer.first].takes_interventions() && offer.second.kind != msg::Offer::Kind::kNothing;
  }

  // A refused intervention would not keep its tick open, so the other offers wait until all are logged.
  // False if the replay is over first.
  bool feed(std::span<SensorOffer> offers, Tick end) {
    const auto others =
        std::ranges::stable_partition(offers, [&](const auto& one) { return intervenes(one); });
    const auto logged = [&](const ClusterView&) { return unanswered_interventions_ == 0; };
    for (std::span rest(offers.begin(), others.begin()); !rest.empty();) {
      if (rest.data() == offers.data() && !await_room_to_wait(rest, end)) return false;
      // Large ones go one at a time.
      const std::size_t count = values_in(rest) > kValuesInFlight ? 1 : rest.size();
      send(rest.first(count), end);
      rest = rest.subspan(count);
      if (!await(logged)) return false;
    }
    send({others.begin(), others.end()}, end);
    return true;
  }

  // The log lets only so many interventions wait for their ticks' seals, which slow modules hold back.
  bool await_room_to_wait(std::span<const SensorOffer> interventions, Tick end) {
    const Tick last = tick_of(interventions.back());
    const Tick values = values_in(interventions);
    const bool will_be_sealed = last < std::min(end, std::ranges::min(decided_));
    const bool has_room = await([&](const ClusterView& view) {
      const Tick sealed = std::ranges::min(view.progress().sealed);
      for (; !unsealed_.empty() && unsealed_.front().first < sealed; unsealed_.pop_front())
        unsealed_values_ -= unsealed_.front().second;
      return unsealed_.empty() || (will_be_sealed && unsealed_values_ + values <= kValuesInFlight);
    });
    if (will_be_sealed) unsealed_values_ += unsealed_.emplace_back(last, values).second;
    return has_room;
  }

  void send(std::span<SensorOffer> offers, Tick end) {
    connection_.with_client([&](Client& client) {
      for (SensorOffer& next : offers) {
        const Tick interventions = intervenes(next) ? 1 : 0;
        auto& [sensor, offer] = next;
        const Tick values = std::ssize(offer.sample.values);
        const auto answered = [this, end, values, interventions](const std::optional<msg::Answer>& answer) {
          --unanswered_;
          unanswered_interventions_ -= interventions;
          unanswered_values_ -= values;
          if (answer && answer->tick < end && answer->outcome == msg::Answer::Outcome::kError)
            refusal_ = answer->error;
        };
        ++unanswered_;
        unanswered_interventions_ += interventions;
        unanswered_values_ += values;
        client.sensor(sensor).offer(std::move(offer), answered, true);
      }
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
  std::vector<Tick> decided_;                   // by sensor
  std::deque<std::pair<Tick, Tick>> unsealed_;  // the last tick and the values of each batch's interventions
  Tick unsealed_values_ = 0;
  // These four belong to the connection's client.
  Tick unanswered_interventions_ = 0;
  Tick unanswered_ = 0;
  Tick unanswered_values_ = 0;
  std::string refusal_;
  Connection connection_;
  const std::vector<Sensor>& sensors_ = connection_.setup().model.sensors;
  std::vector<std::vector<float>> last_{sensors_.size()};  // by sensor: what a repeat would stand for
};

}  // namespace

void check_inputs_reach(const Setup& source, const Progress& progress, Tick end) {
  if (source.model.sensors.empty() || end <= progress.saved) return;
  const Tick first = source.options.first_tick;
  throw InputError(fmt::format("cannot replay {} ticks: the input log covers only {}", end - first,
                               progress.saved - first));
}

void check_extensible(const RunFolder& replay) {
  if (replay.setup()->options.exact_end) return;
  InputReader own(replay);
  InputReader theirs(source_of(replay));
  const Progress& progress = own.progress();
  const auto count_accepted = [&](InputReader& inputs) {
    std::int64_t count = 0;
    for (auto input = inputs.next(); input && input->sample.tick < std::ranges::max(progress.sealed);
         input = inputs.next())
      count += !input->late && input->sample.tick < progress.sealed[input->sensor] ? 1 : 0;
    return count;
  };
  if (count_accepted(own) == count_accepted(theirs)) return;
  throw InputError(
      "this replay, which an earlier release began, has closed ticks for which its source has since got "
      "inputs: "
      "replay the source anew");
}

RunFolder source_of(const RunFolder& replay) {
  const auto& options = replay.manifest().options;
  std::vector<std::filesystem::path> places{replay.manifest().source};
  // The two may have been moved together.
  if (options.contains(kSourceNearbyOption))
    places.push_back(replay.path() / options.at(kSourceNearbyOption));
  for (const std::filesystem::path& place : places) {
    if (!RunFolder::holds_run(place)) continue;
    RunFolder source = RunFolder::open(place);
    if (std::to_string(source.setup()->id) == options.at(kSourceIdOption)) return source;
  }
  throw InputError(replay.manifest().source + " no longer holds the run that is being replayed");
}

void feed_replay(const RunFolder& replay) {
  const std::vector<SensorMode>& modes = replay.setup()->options.sensor_modes;
  if (modes.empty() || modes[0] != SensorMode::kReplay) throw InputError("this run takes no replayed inputs");
  Feeder(replay).run();
}

}  // namespace myelin
