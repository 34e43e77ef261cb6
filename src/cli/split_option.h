// The option --split, and the parts that a run or a check goes by.
#pragma once

#include "cli/launch_options.h"
#include "splitting/splitting.h"

namespace myelin {

// Gives the model its parts, in place of any that it had. Throws InputError.
Splitting split_modules(Model& model, const std::vector<NodeSpec>& nodes, const MachineOptions& options,
                        double one_way_ms, bool paced);

}  // namespace myelin
