// Segments are shared by a node's modules, so they can hold far more than it ever had in memory.
#pragma once

#include "store/log_segments.h"

namespace myelin {

// As recover_log. But of a log of over `large_bytes`, it does not load the old ticks that intact chunks have
// and that nothing is to be recomputed from.
RecoveredLog recover_lean_log(Files& files, const Setup& setup, std::int64_t large_bytes = 32 << 20);

}  // namespace myelin
