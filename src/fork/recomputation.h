// Brings some of a run's modules to a saved tick in this process, from the latest state that its disks have.
#pragma once

#include "client/block_reader.h"
#include "fork/logged_samples.h"
#include "retrace/module_group.h"

namespace myelin {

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

  Stepper& stepper(ModuleId part) { return group_.stepper(part); }
  const Engine& engine(ModuleId part) const { return group_.stepper(part).engine(); }
  const ModuleGroup& group() const { return group_; }

 private:
  void step_to(Tick tick);

  const RunFolder run_;
  const std::shared_ptr<const Blueprint> blueprint_;
  Parallel& parallel_;
  ModuleGroup group_;
  std::optional<LoggedSamples> samples_;
  Tick read_ = 0;  // how far the group has heard the record
};

}  // namespace myelin
