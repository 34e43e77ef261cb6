#pragma once

#include "protocol/plan.h"

namespace myelin {

// A node that is cut from the others cannot hear that its run has ended, and would refuse the next. This
// passes the others' word on to it.
void tell_of_missed_ends(const std::vector<NodeSpec>& nodes, const Bytes& key);

}  // namespace myelin
