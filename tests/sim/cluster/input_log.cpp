#include "sim/cluster/input_log.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/hash.h"
#include "model/intervention.h"
#include "sim/cluster/scenario.h"
#include "sim/cluster/violation.h"

namespace myelin::sim {

InputLog::InputLog(const Setup& setup)
    : sensors_(setup.model.sensors.size(), Sensor{.sealed = setup.options.first_tick}),
      saved_(setup.options.first_tick) {
  for (std::size_t index = 0; index < sensors_.size(); ++index) {
    sensors_[index].takes_interventions = setup.model.sensors[index].takes_interventions();
    sensors_[index].replayed = setup.options.sensor_modes[index] == SensorMode::kReplay;
    sensors_[index].own_from = first_own_tick(setup);
  }
}

void InputLog::see(std::int64_t index, const Bytes& entry) {
  require(index <= size(), "the log skips from entry {} to {}", size(), index);
  if (index < size()) return require(entries_[index] == hash(entry), "entry {} of the log changed", index);
  entries_.push_back(hash(entry));
  std::visit([this](const auto& kind) { apply(kind); }, decode_entry(entry));
}

void InputLog::apply(const entry::Seal& seal) {
  for (const auto& [first, last] : seal.silent) {
    for (std::uint32_t other = first; other < last; ++other) apply(entry::Seal{other, seal.from, seal.to});
  }
  Sensor& sensor = sensors_.at(seal.sensor);
  require(seal.from == sensor.sealed && seal.to >= seal.from, "a seal of ticks {} to {} follows tick {}",
          seal.from, seal.to, sensor.sealed);
  // Those of a simulation are far too few to use up their room.
  require(seal.refused.empty(), "the seal from tick {} refuses an intervention", seal.from);
  sensor.sealed = seal.to;
  if (sensor.takes_interventions) return apply_interventions(seal, sensor);
  for (const auto& [tick, values, turn] : seal.accepted) {
    require(tick >= seal.from && tick < seal.to && sensor.accepted.emplace(tick, values.unpacked()).second,
            "tick {} got a sample after its seal, or two", tick);
    require(turn == 0, "the sample for tick {} has a turn", tick);
    sensor.clock_of[tick] = clock_;
  }
  for (const auto& [tick, values, turn] : seal.late) {
    require(tick < seal.to && !sensor.accepted.contains(tick) &&
                sensor.late.emplace(tick, values.unpacked()).second,
            "tick {} has a late marker before its seal, beside a sample, or twice", tick);
  }
}

void InputLog::apply_interventions(const entry::Seal& seal, Sensor& sensor) {
  const auto new_id = [&](const Sample& sample) {
    const InterventionId id{sample.tick, stamp_of(sample.values)};
    require(!sensor.interventions.contains(id) && !sensor.late_interventions.contains(id),
            "an intervention for tick {} is logged twice", sample.tick);
    require(!sensor.replayed || sample.turn == replayed_turn(id.second),
            "a replayed intervention for tick {} has lost its turn", sample.tick);
    return id;
  };
  for (const Sample& sample : seal.accepted | std::views::transform(unpacked_sample)) {
    require(sample.tick >= seal.from, "tick {} got an intervention after its seal", sample.tick);
    sensor.interventions.emplace(new_id(sample), sample.values);
    take_turn(sample, sensor);
  }
  for (const Sample& sample : seal.late | std::views::transform(unpacked_sample)) {
    require(sensor.replayed || sample.tick < sensor.own_from || sample.turn == UINT64_MAX,
            "a late intervention for tick {} has a turn", sample.tick);
    sensor.late_interventions.insert(new_id(sample));
  }
}

// It acts last of those that are logged, unless its program called for one of them later. It then acts
// before that one.
void InputLog::take_turn(const Sample& intervention, Sensor& sensor) {
  std::set<Place>& order = sensor.order[intervention.tick];
  const std::uint64_t stamp = stamp_of(intervention.values);
  const auto place = order.emplace(intervention.turn, stamp).first;
  if (sensor.replayed || intervention.tick < sensor.own_from) return;
  const auto called_later = std::ranges::find_if(order, [&](const Place& other) {
    return sender_of(other.second) == sender_of(stamp) && other.second > stamp;
  });
  require(std::next(place) == called_later, "an intervention for tick {} is out of turn", intervention.tick);
}

void InputLog::apply(const entry::Save& save) {
  require(save.from == saved_ && save.to >= save.from, "a save of ticks {} to {} follows tick {}", save.from,
          save.to, saved_);
  saved_ = save.to;
  activity_ += save.activity;
  for (const std::int32_t lateness_us : save.lateness_us) {
    overrun_ticks_ += lateness_us > 0 ? 1 : 0;
    worst_lateness_ = std::max(worst_lateness_, lateness_us * kMicrosecond);
  }
}

void InputLog::apply(const entry::Start& start) {
  require(origins_.emplace(clock_, start.origin).second, "the start moved without a resume");
}

void InputLog::apply(const entry::Publish& publish) const {
  require(publish.to <= saved_, "tick {} is published, but only {} saved", publish.to, saved_);
}

void InputLog::apply(const entry::Note& note) {
  notes_ += note.text + '\n';
  spdlog::info("the log notes at tick {}: {}", note.saved, note.text);
}

}  // namespace myelin::sim
