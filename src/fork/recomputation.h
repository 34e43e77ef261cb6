// Brings some of a run's modules to a saved tick in this process, from the latest state that its disks have.
// Other modules' spikes come from the record, so only those with unrecorded senders are computed as well.
#pragma once

#include <functional>
#include <map>

#include "client/block_reader.h"
#include "fork/logged_samples.h"
#include "realtime/stepper.h"
#include "store/snapshots.h"

namespace myelin {

// What has to be computed for those parts, in order.
std::vector<ModuleId> with_unrecorded_senders(const Model& model, const Wiring& wiring,
                                              std::span<const ModuleId> parts);

class Recomputation {
 public:
  // `parallel` must outlive this.
  Recomputation(RunFolder run, std::span<const ModuleId> parts, Parallel& parallel);

  // Finds where to begin for a saved tick, which is where it stands if that is near. Throws RunError.
  Tick seek(StreamReader& record, Tick tick);
  // From there. Every whole block is checked against the run's digest. Throws RunError, also if
  // `interrupted`; after either call has thrown, the object is of no more use.
  void advance(const StreamReader& record, Tick tick, const std::function<bool()>& interrupted);

  // In place of those two. It begins with a snapshot of each computed part, or at the first tick with none,
  void begin(Tick tick, const std::vector<Snapshot>& snapshots,
             const std::function<void(ModuleId)>& took_logged = {});
  // and goes to a saved mark without reading those parts' records, in the blocks that their holders had.
  // `take` is called at the end of each, and has to check it.
  void retrace(const StreamReader& record, Tick saved, const std::function<bool()>& interrupted,
               const std::function<void(Tick reached)>& take);

  Stepper& stepper(ModuleId part) { return *steppers_.at(part); }
  const Engine& engine(ModuleId part) const { return steppers_.at(part)->engine(); }

 private:
  void hear(const BlockRow& row, std::span<const ModuleId> parts, Tick to);
  void step_to(Tick tick);
  void step(ModuleId part);
  void close_block(ModuleId part, Digest saved);

  const RunFolder run_;
  const std::shared_ptr<const Blueprint> blueprint_;
  const std::vector<ModuleId> computed_;  // ascending
  Serial serial_;
  Parallel& parallel_;
  std::map<ModuleId, std::unique_ptr<Stepper>> steppers_;
  std::map<ModuleId, Track> spikes_;  // of those parts, and of all that send to them
  std::optional<LoggedSamples> samples_;
  Tick tick_ = -1;
  Tick read_ = 0;  // how far the record is in `spikes_`
};

}  // namespace myelin
