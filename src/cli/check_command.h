// What `myelin check` prints.
#pragma once

#include <ostream>

#include "placement/placement.h"

namespace myelin {

// Sizes, links, tightest loops, placement, and whether real time is feasible. `one_way_delay` is between
// nodes. Throws InputError if the model cannot be placed on these nodes.
void print_check(const Model& model, const std::vector<NodeSpec>& nodes, unsigned copies, Fill fill,
                 Nanos one_way_delay, std::ostream& out);

}  // namespace myelin
