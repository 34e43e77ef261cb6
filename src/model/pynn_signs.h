// PyNN's inhibitory conductances are positive. A built-in cell's are negative, and an own cell's positive.
#pragma once

#include "model/model.h"
#include "model/synapse_header.h"

namespace myelin {

// Gives the listed weights, which are from a file of PyNN's, the signs with which they mean the same to their
// targets. If they could mean two things, it says why instead, and what to write.
std::optional<std::string> convert_pynn_signs(PynnRemark remark, const ModuleSpec& target,
                                              Projection& projection);

}  // namespace myelin
