// A module divides each tick into `n` equal steps, ModuleSpec::steps. They count on from tick to tick, so the
// tick t has the steps from t * n up to (t + 1) * n. A spike counts as fired at the end of its step.
#pragma once

#include <optional>
#include <string>

#include "model/group.h"

namespace myelin {

// A time or a duration, in the steps of one module.
using Step = std::int64_t;

// A spike within its tick. With one step it is its neuron's number. Spikes ascend by neuron and then by step.
constexpr NeuronId spike_of(NeuronId neuron, std::uint32_t step, std::uint32_t n) {
  return neuron * n + step;
}
constexpr NeuronId neuron_of(NeuronId spike, std::uint32_t n) { return spike / n; }
constexpr std::uint32_t step_of(NeuronId spike, std::uint32_t n) { return spike % n; }
// All that some neurons can fire in a tick.
constexpr NeuronRange spike_range(NeuronRange neurons, std::uint32_t n) {
  return {neurons.first * n, neurons.last * n};
}

// The first of a target's steps that ends with one of a sender's, or after it. Delays count from it.
constexpr std::uint32_t target_step(std::uint32_t step, std::uint32_t sender_n, std::uint32_t target_n) {
  return ((step + 1) * target_n - 1) / sender_n;
}

// It prints as users write it: 0.3, and never 0.30000000000000004.
constexpr double in_ms(Step steps, std::uint32_t n) { return static_cast<double>(steps) / n; }
// The same as text, in which whole ticks are exact however many they are.
std::string ms_text(Step steps, std::uint32_t n);
// None unless the time is a whole number of steps, but for a rounding error, and at most limits::kTick.
std::optional<Step> whole_steps(double ms, std::uint32_t n);
// A time that is not negative, rounded up to steps.
Step steps_covering(double ms, std::uint32_t n);

}  // namespace myelin
