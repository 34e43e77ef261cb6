#pragma once

#include "model/model.h"

namespace myelin {

// Why a projection's groups have no places on the unit square, if they have none.
std::optional<std::string> shape_fault(const std::vector<ModuleSpec>& modules, const Projection& projection);

}  // namespace myelin
