#pragma once

#include <map>
#include <set>

#include "protocol/entries.h"

namespace myelin::sim {

// The turn that a replayed intervention had in its source: in no order of the calls, and now and then shared.
constexpr std::uint64_t replayed_turn(std::uint64_t stamp) { return stamp * stamp % 7; }

// The input log as readers were given it. Each method throws Violation.
class InputLog {
 public:
  using InterventionId = std::pair<Tick, std::uint64_t>;  // its tick and its stamp
  using Place = std::pair<std::uint64_t, std::uint64_t>;  // its turn and its stamp
  struct Sensor {
    bool takes_interventions = false;
    bool replayed = false;
    Tick own_from = 0;  // earlier interventions come with their turns, from the run's parent
    Tick sealed = 0;
    std::map<Tick, std::vector<float>> accepted;
    std::map<Tick, std::vector<float>> late;
    std::map<Tick, std::uint64_t> clock_of;  // under which each accepted sample was sealed
    std::map<InterventionId, std::vector<float>> interventions;
    std::set<InterventionId> late_interventions;
    std::map<Tick, std::set<Place>> order;  // in which a tick's interventions act
  };

  explicit InputLog(const Setup& setup);

  // Either the next entry, or one that was seen before and must be the same.
  void see(std::int64_t index, const Bytes& entry);

  std::int64_t size() const { return static_cast<std::int64_t>(entries_.size()); }
  const std::vector<Sensor>& sensors() const { return sensors_; }
  Tick saved() const { return saved_; }
  const Activity& activity() const { return activity_; }
  std::int64_t overrun_ticks() const { return overrun_ticks_; }
  Nanos worst_lateness() const { return worst_lateness_; }
  bool mentions(std::string_view text) const { return notes_.find(text) != std::string::npos; }
  const std::map<std::uint64_t, Nanos>& origins() const { return origins_; }  // by clock

 private:
  void apply(const entry::Seal& seal);
  static void apply_interventions(const entry::Seal& seal, Sensor& sensor);
  static void take_turn(const Sample& intervention, Sensor& sensor);
  void apply(const entry::Save& save);
  void apply(const entry::Prepare& prepare) { clock_ = prepare.clock; }
  void apply(const entry::Start& start);
  void apply(const entry::Publish& publish) const;
  void apply(const entry::Note& note);
  void apply(const auto& /*entry*/) const {}

  std::vector<Digest> entries_;
  std::vector<Sensor> sensors_;
  Tick saved_;
  Activity activity_;
  std::int64_t overrun_ticks_ = 0;
  Nanos worst_lateness_ = INT64_MIN;
  std::string notes_;
  std::uint64_t clock_ = 0;
  std::map<std::uint64_t, Nanos> origins_;
};

}  // namespace myelin::sim
