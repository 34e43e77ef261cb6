// Segments are shared by a node's modules, so they can hold far more than it ever had in memory.
#pragma once

#include "store/log_segments.h"
#include "store/snapshots.h"

namespace myelin {

// A module log of more than this is read twice, first in outline, so that only what is needed is loaded.
inline constexpr std::int64_t kLargeLogBytes = 32 << 20;

// As recover_log. But of a log of over `large_bytes`, it does not load the old ticks that intact chunks have
// and that nothing is to be recomputed from, nor the checkpoints before those of written snapshots. Of one
// of over `most_bytes`, the blocks are spilled.
RecoveredLog recover_lean_log(Files& files, const Setup& setup, std::int64_t large_bytes = kLargeLogBytes,
                              std::size_t most_bytes = SIZE_MAX);

// Of those `modules`, in order, whose tails have one with its pages. `error` is set if a file could not be
// read. The blocks of a large log are spilled.
std::map<ModuleId, Snapshot> snapshots_in_log(Files& files, const Setup& setup, Tick tick,
                                              std::span<const ModuleId> modules, std::string& error,
                                              const TrustPage& trust,
                                              std::int64_t large_bytes = kLargeLogBytes);

}  // namespace myelin
