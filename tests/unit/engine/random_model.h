#pragma once

#include "model/model.h"

namespace myelin {

// A busy model with every cell, rule, distribution and input, the same on every machine. The first module
// has about `largest` neurons.
// Cells with alpha synapses are among them if asked for.
Model random_model(std::uint64_t seed, NeuronId largest, Tick first_tick, bool alpha = false);

}  // namespace myelin
