#pragma once

#include <map>

#include "consensus/replicated_log.h"
#include "control/input_log/intervention_book.h"
#include "control/input_log/old_outcomes.h"
#include "control/input_log/sample_window.h"
#include "protocol/replica_state.h"
#include "protocol/run_context.h"

namespace myelin {

// Sealed ticks further than this past the saved mark are not kept in memory.
inline constexpr Tick kMaxUnsavedTicks = 32'768;
inline constexpr std::size_t kMostNotes = 1 << 12;

// Adds a seal's ticks to the feed of a sensor that takes no interventions.
void feed_samples(const Setup& run, const entry::Seal& seal, Raster& ticks);

// The state that the input log's entries add up to: the same on every member, and on any later reading, but
// for how far samples() have got. A copy shares them, so it is quickly made.
class Ledger {
 public:
  explicit Ledger(const Setup& setup);

  // Throws DecodeError for an entry that does not follow from those before it.
  void apply(const Entry& entry);
  // The same setup with more nodes. It must outlive this too.
  void add_nodes(const Setup& longer);
  Bytes snapshot() const;
  void restore(ByteView snapshot);

  const Progress& progress() const { return progress_; }
  const Placement& placement() const { return placement_; }
  msg::PlacementChanges placement_since(std::int64_t version) const;
  // The sealed ticks around the saved mark. They end before the seal if the sensor has a backlog.
  const SampleWindow& samples(std::uint32_t sensor) const { return samples_[sensor]; }
  // The windows of large samples then keep only the ticks that saving needs, while they take more than that.
  void keep_within(std::size_t bytes) { most_bytes_ = bytes; }
  // The first tick whose outcome, or whose interventions', is still known.
  Tick oldest_known(std::uint32_t sensor) const { return old_outcomes_[sensor].from(); }
  // Of a sealed tick. For an earlier one than that, nothing if it may have a sample.
  // If it comes from a snapshot before store format 4, it has only a fingerprint's stored half.
  std::optional<msg::Fingerprint> outcome(std::uint32_t sensor, Tick tick) const;
  // The input is so old that only the log's entries say whether they have it. A sample's key is its tick.
  bool has_forgotten(std::uint32_t sensor, const InterventionKey& key) const;
  const InterventionBook& interventions(std::uint32_t sensor) const { return interventions_[sensor]; }

  // A sensor's seals that found no room in samples(). They must be read from the log again.
  struct Backlog {
    LogIndex next = 0;
    InterventionBook::Waiting waiting;  // before that entry
    MYELIN_FIELDS(next, waiting)
  };
  const std::map<std::uint32_t, Backlog>& backlogs() const { return backlogs_; }
  // The first entry that a backlog with room needs.
  std::optional<LogIndex> next_to_reread() const;
  void reread(LogIndex index, const Entry& entry);
  // Changes whenever samples() do.
  std::int64_t revision() const { return progress_.entries + rereads_; }

  // As far as the notes have told.
  const NodeStanding& standing(NodeId node) const { return standings_[node]; }
  const std::vector<NodeId>& noted_members() const { return noted_members_; }
  // The newest, up to kMostNotes.
  const std::vector<msg::LoggedNote>& notes() const { return notes_; }

  ClockHistory clocks() const { return {clocks_, progress_.entries}; }

  // By holder, the last saved mark for which its copy was compared.
  using ComparedDigests = std::map<NodeId, SavedDigest>;
  const ComparedDigests& compared(ModuleId module) const { return compared_[module]; }
  // What a holder checks its copy against.
  msg::Source digests_for(ModuleId module, NodeId holder) const;
  std::vector<SavedDigest> last_digests() const;  // by module

 private:
  std::size_t slot(Tick tick) const { return (tick - setup_.options.first_tick) % msg::kMaxTicksBehind; }

  void note_compared(const entry::Save& save);
  bool has_room(std::uint32_t sensor) const;
  bool is_squeezed(const SampleWindow& ticks, std::size_t most_bytes) const;
  void drop_saved(std::uint32_t sensor);
  void note_outcomes(std::uint32_t sensor, const entry::Seal& seal);
  void forget_outcomes(std::uint32_t sensor);
  void note_overdue();
  void take(const entry::Prepare& prepare);
  void take(const entry::Start& start);
  void take(const entry::Seal& seal);
  void take(std::uint32_t sensor, const entry::Seal& seal);
  void take(const entry::Save& save);
  void take(const entry::Place& place);
  void take(const entry::Stop& stop);
  void take(const entry::Fail& fail);
  void take(const entry::Lease& lease);
  Tick determined() const;
  void take(const entry::Note& note);
  void take(const entry::Signature& signature) {
    clocks_.push_back({progress_.entries - 1, signature.process});
  }
  void take(const auto& /*for_readers*/) {}

  const Setup& setup_;
  const Setup* with_all_nodes_ = &setup_;
  Progress progress_;
  Placement placement_;
  std::map<ModuleId, std::int64_t> moved_;  // no later than in that version
  std::vector<SampleWindow> samples_;
  std::map<std::uint32_t, Backlog> backlogs_;  // by sensor
  std::int64_t rereads_ = 0;
  std::size_t most_bytes_ = SIZE_MAX;
  std::vector<std::vector<msg::Fingerprint>> outcomes_;  // empty until a sensor has had one
  std::vector<OldOutcomes> old_outcomes_;
  std::vector<InterventionBook> interventions_;  // by sensor
  std::vector<NodeUsage> usage_;                 // by node: the last that was added to the totals
  Nanos timed_until_ = 0;                        // Totals::wall covers the present clock up to here
  std::vector<ComparedDigests> compared_;
  std::vector<NodeStanding> standings_;
  std::vector<NodeId> noted_members_;
  std::vector<msg::LoggedNote> notes_;
  std::vector<ClockHistory::Start> clocks_;
};

}  // namespace myelin
