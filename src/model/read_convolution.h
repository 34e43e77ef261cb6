#pragma once

#include "model/model.h"
#include "model/toml_field.h"

namespace myelin {

// For a projection that has its groups, which have shapes.
Convolution read_convolution(const Field& table, const std::vector<ModuleSpec>& modules,
                             const Projection& projection);

}  // namespace myelin
