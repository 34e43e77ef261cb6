// The one time-out for failures. Other patience with a node is a multiple of it.
#pragma once

#include "base/types.h"

namespace myelin {

// Long enough for a restart or a hiccup to pass without moving anything, and short enough to save again
// within 2 s.
inline constexpr Nanos kFailureTimeOut = 750 * kMillisecond;
// Building modules and making connections can keep a node from answering, and no tick is waiting yet.
inline constexpr Nanos kTimeOutWhilePreparing = 4 * kFailureTimeOut;

}  // namespace myelin
