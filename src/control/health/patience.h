#pragma once

#include "protocol/setup.h"

namespace myelin {

// While sensors are live a take-over has to fit in their delay, and a robot in lock-step waits for it. Within
// that it pays to wait, since a leader that only stalls is back sooner than another could be elected.
Nanos live_patience(const Setup& run);

// Members whose turns take longer than their patience would depose every leader before it had done anything.
// So patience doubles while leaders come and go and nothing is saved, and shrinks again while one lasts.
class Patience {
 public:
  // `leader` is kNoNode while there is none.
  void see(Nanos now, NodeId leader, Tick saved);
  Nanos stretch(Nanos usual) const;

 private:
  NodeId leader_ = kNoNode;
  Tick saved_ = 0;
  int lost_ = 0;  // leaders, since the saved mark moved
  int doublings_ = 0;
  Nanos calm_since_ = 0;
};

}  // namespace myelin
