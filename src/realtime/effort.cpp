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
// Ten times the turn that ends one.
constexpr Nanos kWorthAJob = 40 * kMicrosecond;

}  // namespace

// Even in a hurry, the modules together do not ask for more threads than would crowd the machine.
Nanos Effort::allowance(double urgency) const {
  const double least = std::clamp(load_ / kCrowded, kLeastAllowance, kCalmAllowance);
  return static_cast<Nanos>(std::lerp(kCalmAllowance, least, urgency) * kTickLength);
}

// Each module asks for twice its share of the threads, since about half of them are waiting for frames.
Nanos Effort::allowance_without_pace() const {
  return static_cast<Nanos>(std::clamp(load_ / 2, kLeastAllowance / 2, kCalmAllowance) * kTickLength);
}

bool Effort::affords_preparing(Nanos tick_cost) const { return load_ < kCrowded && tick_cost >= kWorthAJob; }

bool Effort::light() const { return load_ < kCrowded / 2; }

}  // namespace myelin
