// What placement learns from a cluster's running nodes.
#pragma once

#include "client/cluster/roll_call.h"

namespace myelin {

// Gives each node its speed, its conditions and, if it has none yet, its threads. One that did not say is
// taken to be usual. Returns the usual speed, or 0 if none said.
float take_survey(const std::vector<Presence>& roll, std::vector<NodeSpec>& nodes);

}  // namespace myelin
