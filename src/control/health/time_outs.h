// How long a node may go unheard.
#pragma once

#include "protocol/setup.h"

namespace myelin {

// Long enough for a restart or a hiccup to pass without moving any computing.
inline constexpr Nanos kFailureTimeOut = 750 * kMillisecond;
// Building modules and making connections can keep a node from answering, and no tick is waiting yet.
inline constexpr Nanos kTimeOutWhilePreparing = 4 * kFailureTimeOut;
// Nodes report at least this often.
inline constexpr Nanos kReportGap = 45 * kMillisecond;
// The leader judges them this often.
inline constexpr Nanos kReviewGap = 25 * kMillisecond;
// While ticks are due, the leader asks a node directly that it has not heard for this long.
inline constexpr Nanos kOverdueTime = 2 * kReportGap;
// If it does not answer, a third holder stores its modules' blocks. This is over a report's gap and a host's
// longest usual stall, and leaves half of the 300 ms that readers may wait.
inline constexpr Nanos kSuspicionTime = 3 * kReportGap;
// A node whose connection to another has failed tries it again this often.
inline constexpr Nanos kLinkProbeGap = 500 * kMillisecond;
// Until then the failure may date from before the other node came back.
inline constexpr Nanos kLinkTimeOut = 4 * kLinkProbeGap;

// On top of a time-out: --link-delay can leave such a gap between two messages. Before the first tick it
// also holds up the election, and the first word of every node.
inline Nanos link_allowance(const RunOptions& options, bool preparing) {
  return options.link_jitter + (preparing ? 4 * (options.link_delay + options.link_jitter) : 0);
}

}  // namespace myelin
