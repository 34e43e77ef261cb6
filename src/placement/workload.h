// What a module is expected to cost, before anything has run. Rough: it must guess the rates.
#pragma once

#include "model/wiring.h"

namespace myelin {

// Of every cell but the spike sources, whose rates the model gives.
inline constexpr double kAssumedRateHz = 4;

// A thread is often one of a core's two, or shares its core with other guests, so it takes this many to do
// a core's work.
inline constexpr double kThreadsPerCore = 1.4;

// The cores that one copy takes in real time.
double estimated_cores(const Model& model, const Wiring& wiring, ModuleId module);

// The memory that one computing copy takes, without the model itself.
double estimated_bytes(const Model& model, const Wiring& wiring, ModuleId module);

// The memory that the decoded model, less its synapse lists, takes on every node.
double model_bytes(const Model& model);

}  // namespace myelin
