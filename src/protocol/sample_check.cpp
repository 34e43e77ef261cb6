#include "protocol/sample_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace myelin {

std::string fault_in_sample(const Sensor& sensor, std::span<const float> values) {
  if (values.size() != sensor.channels) {
    return fmt::format("sensor {} has {} channels, not {}", sensor.name, sensor.channels, values.size());
  }
  const bool finite = std::ranges::all_of(values, [](float value) { return std::isfinite(value); });
  return finite ? "" : "a value is not finite";
}

}  // namespace myelin
