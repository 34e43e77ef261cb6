#pragma once

#include "protocol/survey_messages.h"

namespace myelin {

inline constexpr Nanos kProbeTime = 500 * kMillisecond;

// Loads this machine as a run would: `threads` of its own wake for every tick, and step the yardstick for
// half of it. Takes a little over kProbeTime.
SpeedProbe probe_speed(unsigned threads);

}  // namespace myelin
