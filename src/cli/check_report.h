// What `myelin check` prints.
#pragma once

#include <ostream>

#include "placement/placement.h"

namespace myelin {

struct RoundTrip {
  double ms = 0;
  std::string_view origin = "as given";  // how it is known
};

// Sizes, links, tightest loops, placement, and whether real time is feasible with that round trip between
// nodes. Throws InputError if the model cannot be placed on these nodes.
void print_check(const Model& model, const std::vector<NodeSpec>& nodes, unsigned copies,
                 const PlanOptions& options, RoundTrip round_trip, std::ostream& out);

}  // namespace myelin
