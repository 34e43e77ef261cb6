// The option --split, and the parts that a run or a check goes by.
#pragma once

#include "cli/launch_options.h"
#include "splitting/splitting.h"

namespace myelin {

// Whether the option leaves each module as many parts as it has.
bool keeps_parts(const Model& model, const MachineOptions& options);

// Gives a model of whole modules its parts. Throws InputError.
Splitting split_modules(Model& model, const Costs& costs, const SplitConditions& conditions,
                        const MachineOptions& options);

}  // namespace myelin
