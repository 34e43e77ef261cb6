#pragma once

#include <span>

#include "platform/files.h"
#include "protocol/blocks.h"

namespace myelin {

// For a module log in which damage has broken the module's tail: the record's items from the one that holds
// `from` on, within its chunk. It gives only blocks that a chain of digests leads to from a `saved` one.
std::vector<Bytes> salvage_items(Files& files, RunId run, ModuleId module, Tick from,
                                 std::span<const SavedDigest> saved);

}  // namespace myelin
