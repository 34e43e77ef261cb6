// How long a node waits while it copies a file from the others.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace myelin {

inline constexpr Nanos kRetryTime = 2 * kSecond;          // after a write that failed
inline constexpr Nanos kAnswerTime = 500 * kMillisecond;  // for a node that says nothing
inline constexpr Nanos kAskGap = 10 * kMillisecond;       // after one that lacks the file

// Whether a holder may yet count on a command to bring back what no node has had since then.
constexpr bool awaits_restoring(Nanos lost_since, Nanos restoring_at, Nanos now) {
  constexpr Nanos kTimeForACommandToTell = 5 * kSecond;
  return now - kTimeForACommandToTell < std::max(lost_since, restoring_at);
}

// How the failure of a run begins that has asked them all in vain.
inline constexpr const char* kNoGoodCopy = "no good copy is left of";

}  // namespace myelin
