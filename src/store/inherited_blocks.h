// Of the blocks before the checkpoint that it inherits, a fork has only the record: no intake, and no spikes
// of unrecorded populations. So none of its holders may begin from an earlier state, or tell receivers of
// them.
#pragma once

#include "store/tail.h"

namespace myelin {

// No block from here on is such a one. The run's first tick unless it is a fork.
Tick record_only_limit(const RunOptions& options);

// For a holder that has nothing of the module yet.
Tail empty_tail(const RunOptions& options, ModuleId module);

// From there on, the tail's blocks have all of the module's spikes.
Tick first_whole_block(const RunOptions& options, const Tail& tail);

// Whether the block gives itself away, by spikes in its record that it does not count. Earlier releases have
// stored such blocks behind the state at the first tick.
bool is_record_only(const RunOptions& options, const Block& block);

}  // namespace myelin
