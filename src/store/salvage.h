#pragma once

#include <map>
#include <span>

#include "protocol/blocks.h"

namespace myelin {

// Every block of one module that is intact in a damaged log, by its first tick. There may be gaps.
using Salvage = std::map<Tick, BlockPtr>;

// The blocks from the one that holds `from` on, within its chunk, that a chain of digests leads to from a
// `saved` one, and that are right in all their ticks before `limit`.
std::vector<BlockPtr> trusted_blocks(const Salvage& salvage, Tick from, Tick limit,
                                     std::span<const SavedDigest> saved);

}  // namespace myelin
