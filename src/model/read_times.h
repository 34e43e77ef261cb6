// The times of a model file, which are in ms, as steps of a module that has `n` of them in a tick.
#pragma once

#include "model/delays.h"
#include "model/toml_field.h"

namespace myelin {

// The n of a table's `step`, if it has one.
std::uint32_t read_steps_in_tick(const Field& table, std::uint32_t otherwise);

// A time that is a whole number of steps, with both ends included.
Step read_steps(const Field& field, std::uint32_t n, Step least, Step most = limits::kTick);

std::uint16_t read_delay(const Field& field, const DelayBounds& bounds);
// A projection's `delay`: a number, or a distribution.
void read_delays(const Field& delay, const DelayBounds& bounds, Projection& projection);

}  // namespace myelin
