#pragma once

#include "platform/lifeline.h"
#include "store/snapshots.h"

namespace myelin {

// Writes the snapshots that the run asks for, from one copy's tail. One that the copy has skipped, or could
// not write, is left to the archive, which takes it from the other holder.
class SnapshotWriter {
 public:
  explicit SnapshotWriter(RunContext& context) : context_(context) {}

  // Gives the tick that the tail's base must not pass.
  Tick poll(const Tail& tail, Tick confirmed);
  bool idle() const { return writing_ == 0; }

 private:
  void write(Snapshot snapshot);

  RunContext& context_;
  std::uint32_t next_ = 0;
  unsigned writing_ = 0;
  Lifeline lifeline_;
};

}  // namespace myelin
