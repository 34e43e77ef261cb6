// Sums up the copies of a block that agree: at a relay for two mirror nodes, and at the leader for the rest.
#pragma once

#include "protocol/messages.h"

namespace myelin {

// Null unless its holder can rebuild exactly those ticks from its disk.
const BlockSummary* find_block(const msg::CopyReport& copy, Tick from, Tick to);
// The same, synced or not.
const BlockSummary* find_computed(const msg::CopyReport& copy, Tick from, Tick to);

// Adds a module, each tick from whichever of its copies finished that first. Their digests must be equal.
void add_module(const RunOptions& options, ModuleId module, std::span<const BlockSummary* const> copies,
                BlockTally& tally);
// Adds other modules of the same block, but not their digests.
void add_tally(const BlockTally& more, BlockTally& tally);

// Of things that were done so long before a moment. All are -1 if there are none.
Arrivals arrivals_of(std::vector<std::int64_t> before_us);
// How long before the last module the others finished the sampled tick, or in an unpaced run the block.
Arrivals sampled_finishes(const BlockTally& tally);

}  // namespace myelin
