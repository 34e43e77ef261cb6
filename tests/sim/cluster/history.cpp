#include "sim/cluster/history.h"

#include <cmath>

#include "base/hash.h"
#include "sim/cluster/oracle.h"
#include "sim/cluster/scenario.h"
#include "sim/cluster/violation.h"

namespace myelin::sim {
namespace {

using Kind = msg::Offer::Kind;
using Outcome = msg::Answer::Outcome;

// For rounding, and for the drift of a clock since its last reading.
constexpr Nanos kDeadlineClockError = kMillisecond;

template <class T>
Digest chain(Digest digest, std::span<const T> values) {
  return hash({reinterpret_cast<const std::uint8_t*>(values.data()), values.size_bytes()}, digest + 1);
}

}  // namespace

void Agreed::see(Tick tick, Digest value, const char* observer) {
  const auto index = static_cast<std::size_t>(tick - first_);
  if (index >= seen_.size()) seen_.resize(index + 1);
  Seen& seen = seen_[index];
  if (seen.observer == nullptr) seen = {value, observer};
  require(seen.value == value, "{} in tick {}: {} and {} disagree", subject_, tick, seen.observer, observer);
}

History::History(const Setup& setup)
    : setup_(setup), wiring_(setup.model), log_(setup), saved_(setup.options.first_tick) {
  for (ModuleId part = 0; part < setup.model.part_count(); ++part) {
    const std::string name = setup.model.part_name(part);
    records_.emplace_back("the record of " + name, saved_);
    digests_.emplace_back("the digest of " + name, saved_);
    intakes_.emplace_back("the intake of " + name, saved_);
    weights_.emplace_back("the weights of " + name, saved_);
  }
  for (const Actuator& actuator : setup.model.actuators) {
    actuators_.emplace_back("the value of " + actuator.name, saved_);
  }
}

void History::see_tick(ModuleId module, Tick tick, std::span<const NeuronId> spikes,
                       std::span<const float> probes, std::span<const float> actuators,
                       const char* observer) {
  records_[module].see(tick, chain(chain(chain(0, spikes), probes), actuators), observer);
}

void History::see_block(ModuleId module, Tick from, Tick to, ByteView item, const char* observer) {
  require(to <= saved_, "{} has tick {}, but only {} are saved", observer, to - 1, saved_);
  const Tick first = round_down(from, kBlockTicks);
  const RecordBlock block = decode_record_block(item);
  Raster spikes;
  decode_spikes(block.spikes, first, first + kBlockTicks, spike_width(setup_.model.module_of(module)),
                spikes);
  const ModuleWiring& wiring = wiring_.modules[module];
  const auto row = [&](const std::vector<float>& values, std::size_t width, Tick tick) {
    require(values.size() == width * kBlockTicks, "{} has a block of the wrong size", observer);
    return std::span(values).subspan((tick - first) * width, width);
  };
  for (Tick tick = from; tick < to; ++tick) {
    see_tick(module, tick, spikes.at(tick), row(block.probes, wiring.probe_values, tick),
             row(block.actuators, wiring.actuator_values, tick), observer);
  }
  if (to == first + kBlockTicks) digests_[module].see(first, block.digest, observer);
}

void History::see_intake(ModuleId module, Tick tick, const Intake& intake, const char* observer) {
  if (!checks_unsaved_) return;
  Digest digest = 0;
  for (const LinkSpikes& link : intake.links) digest = chain<NeuronId>(digest + link.sent, link.neurons);
  for (const auto& sample : intake.samples) digest = chain<float>(digest, sample);
  intakes_[module].see(tick, digest, observer);
}

void History::see_weights(ModuleId module, Tick tick, Digest weights) {
  if (checks_unsaved_) weights_[module].see(tick, weights, "a computing copy");
}

void History::see_actuator(std::uint32_t actuator, Tick tick, std::span<const float> values,
                           const char* observer) {
  if (checks_unsaved_) actuators_[actuator].see(tick, chain(0, values), observer);
}

void History::see_oracle(ModuleId module, Tick tick, const Intake& intake, const TickOutput& output) {
  constexpr const char* kObserver = "the oracle";
  std::vector<NeuronId> recorded = output.fired;
  const ModuleSpec& spec = setup_.model.module_of(module);
  std::erase_if(recorded,
                [&](NeuronId spike) { return !population_of(spec, neuron_of(spike, spec.steps)).record; });
  see_tick(module, tick, recorded, output.probes, output.actuators, kObserver);
  see_intake(module, tick, intake, kObserver);
  std::span<const float> values = output.actuators;
  for (const std::uint32_t actuator : wiring_.modules[module].actuators) {
    const std::size_t channels = setup_.model.actuators[actuator].channels;
    see_actuator(actuator, tick, values.first(channels), kObserver);
    values = values.subspan(channels);
  }
}

void History::check_against_oracle() {
  require(log_.saved() == saved_, "{} ticks were saved, but the log says {}", saved_, log_.saved());
  const Activity real = run_oracle(setup_, wiring_, log_, std::bind_front(&History::see_oracle, this));
  require(real.fields() == log_.activity().fields(),
          "the log counts {} spikes, {} on links; the oracle {}, {}", log_.activity().spikes,
          log_.activity().link_spikes, real.spikes, real.link_spikes);
}

void History::check_totals(const Totals& totals) const {
  std::int64_t accepted = 0;
  std::int64_t late = 0;
  for (const InputLog::Sensor& sensor : log_.sensors()) {
    accepted += std::ssize(sensor.accepted) + std::ssize(sensor.interventions);
    late += std::ssize(sensor.late) + std::ssize(sensor.late_interventions);
  }
  require(totals.activity.fields() == log_.activity().fields() && totals.inputs_accepted == accepted &&
              totals.inputs_late == late && totals.overrun_ticks == log_.overrun_ticks(),
          "the totals are not the sum of the log");
}

void History::see_offer(std::uint32_t sensor, const Sample& sample) {
  offers_.try_emplace({sensor, sample.tick, sample.values});
}

void History::see_arrival(std::uint32_t sensor, const Sample& sample, Nanos time) {
  if (!std::ranges::all_of(sample.values, [](float value) { return std::isfinite(value); })) return;
  const auto found = offers_.find({sensor, sample.tick, sample.values});
  if (found != offers_.end()) found->second.arrived = std::min(found->second.arrived, time);
}

void History::see_answer(std::uint32_t sensor, const Sample& sample, Outcome outcome) {
  auto& known = offers_.at({sensor, sample.tick, sample.values}).outcome;
  require(known.value_or(outcome) == outcome, "a retry for tick {} got another answer", sample.tick);
  known = outcome;
}

void History::see_clock(msg::ClockReading reading, Nanos time) {
  Nanos& offset = clock_offsets_.try_emplace(reading.clock, kNever).first->second;
  offset = std::min(offset, reading.time - time);
}

Nanos History::start_of(Tick tick, std::uint64_t clock) const {
  return log_.origins().at(clock) + tick * kTickLength - clock_offsets_.at(clock);
}

const History::Offered& History::offered(std::uint32_t sensor, Tick tick,
                                         const std::vector<float>& values) const {
  const auto found = offers_.find({sensor, tick, values});
  require(found != offers_.end(), "the log has a sample for tick {} that was invalid or never sent", tick);
  return found->second;
}

// Where the run waits for its sensor, it may seal no tick without the sample.
void History::check_none_skipped(std::uint32_t sensor) const {
  const InputLog::Sensor& logged = log_.sensors()[sensor];
  // A stop leaves unsealed what would not have acted yet.
  require(logged.sealed + setup_.model.sensors[sensor].delay >= saved_, "tick {} was never sealed",
          logged.sealed);
  for (Tick tick = first_own_tick(setup_); tick < std::min(saved_, logged.sealed); ++tick) {
    const Kind kind = kind_in_step(setup_.options.sensor_modes[sensor], tick);
    require(logged.accepted.contains(tick) == (kind == Kind::kSample) &&
                logged.late.contains(tick) == (kind == Kind::kLate),
            "the run did not wait for the sample for tick {}", tick);
  }
}

void History::check_sensors() const {
  for (const auto& [sensor, id, late] : receipts_) {
    const InputLog::Sensor& logged = log_.sensors()[sensor];
    require(late ? logged.late_interventions.contains(id) : logged.interventions.contains(id),
            "the log contradicts the receipt of an intervention for tick {}", id.first);
  }
  for (const auto& [sensor, id] : refusals_) {
    const InputLog::Sensor& logged = log_.sensors()[sensor];
    require(!logged.interventions.contains(id) && !logged.late_interventions.contains(id),
            "the log has an intervention for tick {} that was refused", id.first);
  }
  for (const auto& [key, offer] : offers_) {
    const auto& [sensor, tick, values] = key;
    if (!offer.outcome) continue;
    const InputLog::Sensor& logged = log_.sensors()[sensor];
    const auto holds = [&](const auto& samples) {
      return samples.contains(tick) && samples.at(tick) == values;
    };
    require(holds(logged.accepted) == (offer.outcome == Outcome::kAccepted) &&
                logged.late.contains(tick) == (offer.outcome == Outcome::kLate),
            "the log contradicts answer {} to sensor {} for tick {}", static_cast<int>(*offer.outcome),
            sensor, tick);
  }
  for (std::uint32_t sensor = 0; sensor < log_.sensors().size(); ++sensor) {
    const InputLog::Sensor& logged = log_.sensors()[sensor];
    if (logged.takes_interventions) continue;
    for (const auto& [tick, values] : logged.late) {
      if (tick >= first_own_tick(setup_)) offered(sensor, tick, values);
    }
    if (setup_.options.sensor_modes[sensor] != SensorMode::kLive) check_none_skipped(sensor);
    for (const auto& [tick, values] : logged.accepted) {
      if (tick < first_own_tick(setup_)) continue;
      const Nanos arrived = offered(sensor, tick, values).arrived;
      const std::uint64_t clock = logged.clock_of.at(tick);
      if (!setup_.options.paced || !log_.origins().contains(clock) || !clock_offsets_.contains(clock))
        continue;
      const Nanos over = arrived - start_of(tick + setup_.model.sensors[sensor].deadline, clock);
      require(over <= kDeadlineClockError, "the sample for tick {} was accepted {} us late", tick,
              over / kMicrosecond);
    }
  }
}

}  // namespace myelin::sim
