// How long a node waits while it copies a file from the others.
#pragma once

#include "base/types.h"

namespace myelin {

inline constexpr Nanos kRetryTime = 2 * kSecond;          // after a write that failed
inline constexpr Nanos kAnswerTime = 500 * kMillisecond;  // for a node that says nothing
inline constexpr Nanos kAskGap = 10 * kMillisecond;       // after one that lacks the file

// How the failure of a run begins that has asked them all in vain.
inline constexpr const char* kNoGoodCopy = "no good copy is left of";

}  // namespace myelin
