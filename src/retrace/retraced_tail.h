// Does with a recomputed module's blocks what a holder would have done: it matches them with the input log's
// digests, and only then gives chunks and snapshots.
#pragma once

#include "realtime/stepper.h"
#include "store/snapshots.h"

namespace myelin {

// Null unless the entry is a saved mark that recomputed ticks can be matched with.
entry::Save* checkable_save(const RunOptions& options, Entry& entry);

class RetracedTail {
 public:
  struct Yield {
    std::vector<std::vector<BlockPtr>> chunks;
    std::vector<std::pair<std::uint32_t, Snapshot>> snapshots;  // with their numbers
  };

  // It keeps the blocks from `start` on, where a chunk begins. `run` must outlive this.
  RetracedTail(const Setup& run, ModuleId part, Tick start);

  // The block that the stepper has just ended, and its checkpoint.
  void take(Stepper& stepper);
  // The marks come in order, and it has their ticks. Throws RunError if the digest differs.
  Yield confirm(const SavedDigest& saved);
  Tick confirmed() const { return confirmed_; }
  const Tail& tail() const { return tail_; }

 private:
  const Setup& run_;
  const ModuleId part_;
  const Tick start_;
  Tail tail_;
  Tick confirmed_ = start_;
  Tick archived_ = start_;
  std::uint32_t snapshot_ = 0;  // the next
};

}  // namespace myelin
