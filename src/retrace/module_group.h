// Steps some of a run's modules together, off the tick path. Other modules' spikes come from the record, so
// only those with unrecorded senders are computed as well.
#pragma once

#include <functional>
#include <map>

#include "realtime/stepper.h"
#include "retrace/sample_feeds.h"
#include "store/snapshots.h"

namespace myelin {

// What has to be computed for those parts, in order.
std::vector<ModuleId> with_unrecorded_senders(const Model& model, const Wiring& wiring,
                                              std::span<const ModuleId> parts);
// The other parts that send to these, in order.
std::vector<ModuleId> senders_to(const Wiring& wiring, std::span<const ModuleId> parts);

// Such as "modules a, b".
std::string name_parts(const Model& model, const std::vector<ModuleId>& parts);

class ModuleGroup {
 public:
  ModuleGroup(std::shared_ptr<const Blueprint> run, std::span<const ModuleId> parts, unsigned threads);

  const std::vector<ModuleId>& computed() const { return computed_; }  // ascending
  const std::vector<ModuleId>& senders() const { return senders_; }    // likewise
  std::vector<std::uint32_t> sensors() const;
  Tick tick() const { return tick_; }  // -1 until it has begun
  Stepper& stepper(ModuleId part) const { return *steppers_.at(part); }

  // With a snapshot of each computed part, or at the first tick with none. Throws RunError.
  void begin(Tick tick, const std::vector<Snapshot>& snapshots, Parallel& parallel,
             const std::function<void(ModuleId)>& took_logged = {});
  // Where the senders' records must be heard from, for a beginning at that tick.
  static Tick first_heard(const RunOptions& options, Tick tick) {
    return std::max(options.first_tick, tick - kLongestReach);
  }
  Tick heard_until(ModuleId sender) const { return spikes_.at(sender).to(); }
  // Of a sender or a computed part, in one of the last kLongestReach ticks: at least those that links carry.
  std::vector<NeuronId> spikes(ModuleId part, Tick tick) const;
  // Takes the ticks before `to` of the block that holds heard_until().
  void hear(ModuleId sender, const RecordBlock& block, Tick to);
  // Within a block.
  void step_to(Tick tick, const SampleFeeds& samples, Parallel& parallel);
  // Leaves each stepper with its block, or with a stub.
  void end_blocks(Parallel& parallel);
  // Throws RunError unless each has that digest.
  void close_blocks(const std::function<Digest(ModuleId)>& saved, Parallel& parallel);

 private:
  Parallel& threads_of(Parallel& parallel) { return is_large_ ? parallel : serial_; }
  void close_block(ModuleId part, Digest saved);

  const std::shared_ptr<const Blueprint> run_;
  const std::vector<ModuleId> computed_;
  const std::vector<ModuleId> senders_;
  bool is_large_ = false;
  Serial serial_;
  std::map<ModuleId, std::unique_ptr<Stepper>> steppers_;
  std::map<ModuleId, Track> spikes_;  // of both
  Raster decoded_;
  std::vector<std::uint32_t> scratch_;
  Tick tick_ = -1;
};

}  // namespace myelin
