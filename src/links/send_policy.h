// How sparing a node must be with messages once it has fallen behind the pacer.
//
// More and sooner messages shorten every loop. But where messages are much of what the machines do, they are
// also what makes the run late, and it would never catch up.
#pragma once

#include "protocol/run_context.h"

namespace myelin {

struct SendPolicy {
  Nanos ration;         // between two messages to one peer
  Nanos gather_time;    // for the frames of modules that are computing the same ticks
  Nanos late_patience;  // with a sender, before its twin is asked
  bool limits_hedging;  // in a run that is far behind
};

inline constexpr SendPolicy kSparing{600 * kMicrosecond, 300 * kMicrosecond, 500 * kMicrosecond, true};
inline constexpr SendPolicy kGenerous{300 * kMicrosecond, 150 * kMicrosecond, 0, false};

// The same on every node.
const SendPolicy& send_policy_for(const Blueprint& run);

}  // namespace myelin
