#pragma once

#include "engine/engine.h"
#include "protocol/messages.h"
#include "sim/cluster/input_log.h"

namespace myelin::sim {

// What a sensor that the run waits for says about a tick.
constexpr msg::Offer::Kind kind_in_step(SensorMode mode, Tick tick) {
  using Kind = msg::Offer::Kind;
  if (mode != SensorMode::kReplay) return Kind::kSample;
  return tick % 7 == 0 ? Kind::kNothing : tick % 11 == 0 ? Kind::kLate : Kind::kSample;
}

// One value for each tick, which everyone who sees it must agree on.
class Agreed {
 public:
  Agreed(std::string subject, Tick first) : subject_(std::move(subject)), first_(first) {}
  void see(Tick tick, Digest value, const char* observer);

 private:
  struct Seen {
    Digest value = 0;
    const char* observer = nullptr;
  };
  std::string subject_;
  Tick first_;
  std::vector<Seen> seen_;
};

// All that came out of a run, and all that its sensors were told. Whatever contradicts it throws Violation.
class History {
 public:
  explicit History(const Setup& setup);

  InputLog& log() { return log_; }
  const Wiring& wiring() const { return wiring_; }
  // The highest saved mark that any node has shown.
  Tick saved() const { return saved_; }
  void see_saved(Tick saved) { saved_ = std::max(saved_, saved); }

  // Ticks [from, to) of the block that holds `from`.
  void see_block(ModuleId module, Tick from, Tick to, ByteView item, const char* observer);
  void see_intake(ModuleId module, Tick tick, const Intake& intake, const char* observer);
  // A hash of all that a copy has learnt before that tick.
  void see_weights(ModuleId module, Tick tick, Digest weights);
  void see_actuator(std::uint32_t actuator, Tick tick, std::span<const float> values, const char* observer);
  // For a copy that computes wrong spikes: they leave before they are compared, but are never published.
  void ignore_unsaved_ticks() { checks_unsaved_ = false; }

  void see_offer(std::uint32_t sensor, const Sample& sample);
  void see_arrival(std::uint32_t sensor, const Sample& sample, Nanos time);
  void see_answer(std::uint32_t sensor, const Sample& sample, msg::Answer::Outcome outcome);
  void see_receipt(std::uint32_t sensor, InputLog::InterventionId id, bool late) {
    receipts_.emplace_back(sensor, id, late);
  }
  void see_refusal(std::uint32_t sensor, InputLog::InterventionId id) { refusals_.emplace_back(sensor, id); }
  void see_clock(msg::ClockReading reading, Nanos time);
  // When a tick began by the slowest clock that any leader showed, in true time.
  Nanos start_of(Tick tick, std::uint64_t clock) const;

  // These need the whole log. The first computes the run anew from it, in lock step.
  void check_against_oracle();
  void check_sensors() const;
  void check_totals(const Totals& totals) const;

 private:
  struct Offered {
    Nanos arrived = kNever;  // first, at any node
    std::optional<msg::Answer::Outcome> outcome;
  };
  using OfferKey = std::tuple<std::uint32_t, Tick, std::vector<float>>;

  void see_tick(ModuleId module, Tick tick, std::span<const NeuronId> spikes, std::span<const float> probes,
                std::span<const float> actuators, const char* observer);
  void see_oracle(ModuleId module, Tick tick, const Intake& intake, const TickOutput& output);
  void check_none_skipped(std::uint32_t sensor) const;
  const Offered& offered(std::uint32_t sensor, Tick tick, const std::vector<float>& values) const;

  const Setup& setup_;
  Wiring wiring_;
  InputLog log_;
  Tick saved_;
  bool checks_unsaved_ = true;
  std::vector<Agreed> records_;  // these four by module
  std::vector<Agreed> digests_;
  std::vector<Agreed> intakes_;
  std::vector<Agreed> weights_;
  std::vector<Agreed> actuators_;
  std::map<OfferKey, Offered> offers_;
  std::vector<std::tuple<std::uint32_t, InputLog::InterventionId, bool>> receipts_;
  std::vector<std::pair<std::uint32_t, InputLog::InterventionId>> refusals_;
  std::map<std::uint64_t, Nanos> clock_offsets_;
};

}  // namespace myelin::sim
