#include "model/whole_ticks.h"

#include <algorithm>
#include <cmath>

namespace myelin {
namespace {

// One with which `start` does not add up to a little more than a whole number.
double fitted(double duration, double start) {
  const double end = snapped(start + duration);
  if (!(start + duration > end)) return duration;
  duration = end - start;
  return start + duration > end ? std::nextafter(duration, 0) : duration;
}

}  // namespace

double snapped(double value) {
  const double whole = std::round(value) + 0.0;  // never -0
  return std::abs(value - whole) <= kTimeError ? whole : value;
}

void snap_times(std::map<std::string, std::vector<double>>& parameters) {
  for (auto& [name, values] : parameters) {
    if (name == "tau_refrac" || name == "start" || name == "duration")
      std::ranges::transform(values, values.begin(), snapped);
  }
  if (!parameters.contains("start") || !parameters.contains("duration")) return;
  const std::vector<double>& starts = parameters["start"];
  std::vector<double>& durations = parameters["duration"];
  const std::size_t count = std::max(starts.size(), durations.size());
  const auto of = [](const std::vector<double>& values, std::size_t neuron) {
    return values[values.size() == 1 ? 0 : neuron];
  };
  for (std::size_t neuron = 0; neuron < count; ++neuron) {
    const double duration = fitted(of(durations, neuron), of(starts, neuron));
    if (duration == of(durations, neuron)) continue;
    durations.resize(count, of(durations, 0));
    durations[neuron] = duration;
  }
}

}  // namespace myelin
