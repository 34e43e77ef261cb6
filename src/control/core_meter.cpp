#include "control/core_meter.h"

#include <algorithm>

namespace myelin {

void CoreMeter::see(const NodeUsage& usage, Nanos now) {
  constexpr double kAveragedTime = 2 * kSecond;
  if (last_ && last_->incarnation == usage.incarnation) {
    const auto elapsed = static_cast<double>(now - seen_at_);
    const auto used = static_cast<double>(usage.since(*last_).cpu);
    cores_ += (used - cores_ * elapsed) / std::max(kAveragedTime, elapsed);
  }
  last_ = usage;
  seen_at_ = now;
}

}  // namespace myelin
