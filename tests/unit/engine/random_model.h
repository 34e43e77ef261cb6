#pragma once

#include "model/model.h"

namespace myelin {

// A busy model with every cell, rule, distribution and input, the same on every machine. The first module
// has about `largest` neurons.
// Cells with alpha synapses are among them if asked for.
Model random_model(std::uint64_t seed, NeuronId largest, Tick first_tick, bool alpha = false);

// That model with so many steps in each module's ticks, and with delays, spikes and probes between the ticks.
// Without `short_delays` none is under a tick, so that it can be cut anywhere.
Model in_finer_steps(Model model, const std::array<std::uint32_t, 3>& steps, bool short_delays);

}  // namespace myelin
