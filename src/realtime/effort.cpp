#include "realtime/effort.h"

#include <algorithm>
#include <cmath>

namespace myelin {
namespace {

// In ticks. Enough under one that a step which varies does not fall behind.
constexpr double kCalmAllowance = 0.75;
// A thread that is woken for less work than this gains little more than its waking takes.
constexpr double kLeastAllowance = 0.25;
// The share of its threads above which a machine is crowded.
constexpr double kCrowded = 0.6;

}  // namespace

// Even in a hurry, the modules together do not ask for more threads than would crowd the machine.
Nanos Effort::allowance(double urgency) const {
  const double least = std::clamp(load_ / kCrowded, kLeastAllowance, kCalmAllowance);
  return static_cast<Nanos>(std::lerp(kCalmAllowance, least, urgency) * kTickLength);
}

bool Effort::affords_preparing() const { return load_ < kCrowded; }

bool Effort::light() const { return load_ < kCrowded / 2; }

}  // namespace myelin
