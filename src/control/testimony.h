#pragma once

#include "consensus/log_state.h"
#include "protocol/state.h"
#include "protocol/witness.h"

namespace myelin {

Witness::Position position_of(const consensus::Position& position);

// `known` is the most that the node knows. `committed` is what the log's committed entries add up to; without
// it, the others are not looked at. Throws DecodeError.
Witness testify(const Setup& setup, const consensus::LogState& log, const Progress* committed,
                const Progress& known);

}  // namespace myelin
