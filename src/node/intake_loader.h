#pragma once

#include <map>
#include <optional>

#include "platform/lifeline.h"
#include "store/tail.h"

namespace myelin {

// Reads spilled blocks for a runner: those that it recomputes, a few megabytes ahead of it, and the spikes of
// those before its checkpoint.
class IntakeLoader {
 public:
  explicit IntakeLoader(Host& host) : host_(host) {}

  // The tail's block at `from`, with its intake. Null if it has yet to be read, which waits until the runner
  // is near. Each is given once.
  BlockPtr take(const Tail& tail, Tick from, Tick runner);
  // The blocks in [from, to) with their spikes, or nothing until those have been read.
  std::optional<std::vector<BlockPtr>> recall(const Tail& tail, Tick from, Tick to);
  void forget_recalled() { recalled_.clear(); }

 private:
  Host& host_;
  std::map<Tick, BlockPtr> loaded_;
  std::map<Tick, BlockPtr> recalled_;
  bool reading_ = false;  // it stays so after a failure, upon which the node recovers its log again
  Lifeline lifeline_;
};

}  // namespace myelin
