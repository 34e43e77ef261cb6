#include "model/steps.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "model/limits.h"
#include "model/whole_ticks.h"

namespace myelin {
namespace {

// Whole milliseconds are exact in single precision. Fractions are not: 200.1 comes back as 200.100006.
double rounding_error_of(double ms, std::uint32_t n) {
  constexpr double kMost = 1e-4;
  if (10'000 % n != 0) return kMost;  // so that 0.3333 and 0.6667 are thirds
  return n == 1 ? kTimeError : std::clamp(std::abs(ms) * 0x1p-23, kTimeError, kMost);
}

}  // namespace

std::string ms_text(Step steps, std::uint32_t n) {
  return steps % n == 0 ? fmt::to_string(steps / n) : fmt::to_string(in_ms(steps, n));
}

std::optional<Step> whole_steps(double ms, std::uint32_t n) {
  const double steps = std::round(ms * n);
  const bool is_whole = std::abs(ms - steps / n) <= rounding_error_of(ms, n);
  if (!is_whole || std::abs(steps) > static_cast<double>(limits::kTick)) return std::nullopt;
  return static_cast<Step>(steps);
}

Step steps_covering(double ms, std::uint32_t n) {
  // With one step, rounding errors were taken out when the time was read, and a stored model's must stay.
  const double steps = std::ceil(n == 1 ? ms : (ms - rounding_error_of(ms, n)) * n);
  return static_cast<Step>(std::min(steps, 2.0 * limits::kTick));
}

}  // namespace myelin
