#pragma once

#include <map>

#include "control/intervention_book.h"
#include "protocol/run_context.h"

namespace myelin {

// What has become of a sensor's tick: one of these two, or the fingerprint of its accepted sample.
inline constexpr std::uint32_t kNoSample = 0;
inline constexpr std::uint32_t kLateSample = 1;

// The state that the input log's entries add up to: the same on every member, and on any later reading.
class Ledger {
 public:
  explicit Ledger(const Setup& setup);

  // Throws DecodeError for an entry that does not follow from those before it.
  void apply(const Entry& entry);
  Bytes snapshot() const;
  void restore(ByteView snapshot);

  const Progress& progress() const { return progress_; }
  const Placement& placement() const { return placement_; }
  // The recently sealed ticks.
  const Raster& samples(std::uint32_t sensor) const { return samples_[sensor]; }
  // For a sealed tick, at most kMaxTicksBehind before the seal.
  std::uint32_t outcome(std::uint32_t sensor, Tick tick) const { return outcomes_[sensor][slot(tick)]; }
  const InterventionBook& interventions(std::uint32_t sensor) const { return interventions_[sensor]; }

  // As far as the notes have told.
  const NodeStanding& standing(NodeId node) const { return standings_[node]; }
  const std::vector<NodeId>& noted_members() const { return noted_members_; }

  // By holder, the last saved mark for which its copy was compared.
  using ComparedDigests = std::map<NodeId, SavedDigest>;
  const ComparedDigests& compared(ModuleId module) const { return compared_[module]; }
  // What a holder checks its copy against.
  msg::Source digests_for(ModuleId module, NodeId holder) const;

 private:
  std::size_t slot(Tick tick) const { return (tick - setup_.options.first_tick) % msg::kMaxTicksBehind; }

  void note_compared(const entry::Save& save);
  void take_samples(const entry::Seal& seal, Raster& ticks);
  void take(const entry::Prepare& prepare);
  void take(const entry::Start& start);
  void take(const entry::Seal& seal);
  void take(const entry::Save& save);
  void take(const entry::Place& place);
  void take(const entry::Stop& stop);
  void take(const entry::Fail& fail);
  void take(const entry::Note& note);
  void take(const auto& /*for_readers*/) {}

  const Setup& setup_;
  Progress progress_;
  Placement placement_;
  std::vector<Raster> samples_;
  std::vector<std::vector<std::uint32_t>> outcomes_;
  std::vector<InterventionBook> interventions_;  // by sensor
  std::vector<NodeUsage> usage_;                 // by node: the last that was added to the totals
  Nanos timed_until_ = 0;                        // Totals::wall covers the present clock up to here
  std::vector<ComparedDigests> compared_;
  std::vector<NodeStanding> standings_;
  std::vector<NodeId> noted_members_;
};

}  // namespace myelin
