// The engine rounds times up to whole ticks, so 30 * 0.1 ms would take four. Such errors are taken out where
// a user's numbers come in, and never from a stored model or input log, which must keep its spikes.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace myelin {

inline constexpr double kTimeError = 5e-7;  // PyNN's `snapped` has the same

// The whole number that `value` is but for a rounding error, or else `value`.
double snapped(double value);

// Does that to the times among a cell's parameters, and to the end of a Poisson source's window. Each has one
// value, or one for each neuron.
void snap_times(std::map<std::string, std::vector<double>>& parameters);

}  // namespace myelin
