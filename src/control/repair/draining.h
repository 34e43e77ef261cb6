// Who takes over the modules and the seat of a node that is being drained. An heir is never in a worse zone
// than the node that it follows, so a drain costs the run no redundancy.
#pragma once

#include "control/health/failure_detector.h"

namespace myelin {

// New homes for the modules of draining nodes. The repair of the placement then takes them there.
entry::Place rehome_from_draining(const RunContext& context, const FailureDetector& detector);
// kNoNode if there is none.
NodeId heir_to_seat(const RunContext& context, const FailureDetector& detector, NodeId member);
// All three vote, and have the whole input log.
bool members_are_whole(const RunContext& context, const FailureDetector& detector);

// Says what the node has that no other can take. Empty if there is nothing.
std::string obstacle_to_leaving(const RunContext& context, const FailureDetector& detector, NodeId node);
msg::Departure departure_of(const RunContext& context, const FailureDetector& detector, NodeId node);

}  // namespace myelin
