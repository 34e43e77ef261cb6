// How much longer than usual a frame takes to or from each node.
#pragma once

#include <optional>

#include "placement/placement.h"

namespace myelin {

// The medians of the nodes that were measured, if any was.
std::optional<Conditions> usual_conditions(const std::vector<NodeSpec>& nodes);

// Those that answered the survey, since any other may be down. All, if that leaves too few machines for a
// run.
std::vector<NodeId> answering(const std::vector<NodeSpec>& nodes);

// By node, in ms: what it adds to a hop at either end, beyond the usual node's typical delay. It is below 0
// for a good node.
std::vector<double> extra_delays(const std::vector<NodeSpec>& nodes);

// How much quicker than between usual nodes a frame is between two of the first side, which has the better
// half.
double first_side_gain_ms(const std::vector<NodeSpec>& nodes);

// By node, in ms: what it would add to a sample's way as a member of the input log.
std::vector<double> sample_delays(const std::vector<NodeSpec>& nodes);
// What a node adds to that once it computes.
double computing_member_ms(const std::vector<NodeSpec>& nodes);

}  // namespace myelin
