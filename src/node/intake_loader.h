#pragma once

#include <map>

#include "platform/lifeline.h"
#include "store/tail.h"

namespace myelin {

// Reads the intake of spilled blocks for a runner that recomputes them, a few megabytes ahead of it.
class IntakeLoader {
 public:
  explicit IntakeLoader(Host& host) : host_(host) {}

  // The tail's block at `from`, with its intake. Null if it has yet to be read, which waits until the runner
  // is near. Each is given once.
  BlockPtr take(const Tail& tail, Tick from, Tick runner);

 private:
  Host& host_;
  std::map<Tick, BlockPtr> loaded_;
  bool reading_ = false;  // it stays so after a failure, upon which the node recovers its log again
  Lifeline lifeline_;
};

}  // namespace myelin
