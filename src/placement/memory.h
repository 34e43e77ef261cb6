// What is known of a model's memory before anything has been built.
#pragma once

#include "model/wiring.h"

namespace myelin {

// No engine could do with less for one computing copy: it is the neurons' state, and the stored synapses.
double least_bytes(const Model& model, const Wiring& wiring, ModuleId module);

// The memory that the decoded model, less its synapse lists, takes on every node.
double model_bytes(const Model& model);

}  // namespace myelin
