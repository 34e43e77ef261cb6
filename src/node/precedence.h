// Which copies go first when a node cannot keep time with all of them.
//
// A tick is finished when either copy has computed it. If both holders share their cores evenly, both are
// late by all of the work. If each puts a different half of their modules first, those are late by half of
// it, and the other copies catch up afterwards.
#pragma once

#include "protocol/run_context.h"

namespace myelin {

// For each module, whether this node's copy goes first. All nodes work out the same division.
std::vector<bool> first_copies(const RunContext& context);

}  // namespace myelin
