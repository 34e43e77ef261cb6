// Keeps the input log off bad machines. A leader that stalls refuses samples and holds up seals, and with a
// follower that stalls, every delay of the other two does.
#pragma once

#include "control/health/failure_detector.h"

namespace myelin {

// A follower on a far better machine than this leader's, or kNoNode.
NodeId better_leader(const RunContext& context, const FailureDetector& detector);
// A follower whose machine has been bad for some seconds, or kNoNode. See journal/seats-on-bad-machines.md.
NodeId follower_on_a_bad_machine(const RunContext& context, const FailureDetector& detector);
// Whether that node is far better for a seat than the member's machine.
bool is_far_better_seat(const FailureDetector& detector, NodeId node, NodeId member);

}  // namespace myelin
