#pragma once

#include "model/model.h"

namespace myelin {

// Why the groups of a gaussian projection or a convolution have no places, if they have none.
std::optional<std::string> shape_fault(const std::vector<ModuleSpec>& modules, const Projection& projection);

// Of the population of a group that has no such fault.
Shape shape_of(const std::vector<ModuleSpec>& modules, const Group& group);

}  // namespace myelin
