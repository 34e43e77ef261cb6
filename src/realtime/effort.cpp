#include "realtime/effort.h"

#include <algorithm>
#include <cmath>

namespace myelin {
namespace {

// In ticks. Enough under one that a step which varies does not fall behind.
constexpr double kCalmAllowance = 0.75;
constexpr double kLeastAllowance = static_cast<double>(Effort::kBrief) / kTickLength;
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

// A brief step is prepared on the thread that has just computed the last, and so wakes nobody.
bool Effort::affords_preparing(Nanos tick_cost) const {
  return tick_cost >= kWorthAJob && load_ < (is_brief(tick_cost) ? kCalmAllowance : kCrowded);
}

bool Effort::light() const { return load_ < kCrowded / 2 || is_brief(mean_cost_); }

}  // namespace myelin
