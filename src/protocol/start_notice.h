// A clock's start is logged ahead of its first tick.
#pragma once

#include "protocol/setup.h"

namespace myelin {

// Time for nodes and clients to hear of the start before the first tick.
inline Nanos start_notice(const RunOptions& options) {
  return options.paced ? 100 * kMillisecond + 8 * options.link_delay : 0;
}

// In a paced run: how long before the beginning of `Progress::hold` the leader logged the start.
inline Nanos time_before_hold(const RunOptions& options) { return start_notice(options) + options.lead; }

}  // namespace myelin
