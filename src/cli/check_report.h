// What `myelin check` prints.
#pragma once

#include <ostream>

#include "cli/checked.h"

namespace myelin {

// Sizes, links, tightest loops, placement, and whether real time is feasible.
void print_check(const Checked& checked, std::ostream& out);

}  // namespace myelin
