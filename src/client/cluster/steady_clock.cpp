#include "client/cluster/steady_clock.h"

#include <algorithm>

namespace myelin {

Nanos SteadyClock::time(Nanos local) const {
  const Nanos estimate = estimate_.time(local) - caution_;
  return local < slow_from_ ? estimate : std::max(estimate, shown_then_ + (local - slow_from_) / 2);
}

void SteadyClock::observe(msg::ClockReading reading, Nanos sent, Nanos received) {
  // More is no error of the estimate: the timekeeper's own clock has stood still.
  constexpr Nanos kMostToSlowDownFor = 250 * kMillisecond;
  constexpr Nanos kTrustedWayBack = 25 * kMillisecond;
  const bool is_new = !knows(reading.clock);
  const Nanos shown = time(received);
  estimate_.observe(reading, sent, received);
  if (is_new) first_answer_ = received;
  // The first requests may all have waited out one stall, which puts the estimate ahead by half of it.
  if (sent >= first_answer_) first_answer_ = 0;
  caution_ = first_answer_ != 0 ? std::max<Nanos>(round_trip() / 2 - kTrustedWayBack, 0) : 0;
  slow_from_ = kNever;
  const Nanos ahead = shown - time(received);
  if (is_new || ahead <= 0 || ahead > kMostToSlowDownFor) return;
  slow_from_ = received;
  shown_then_ = shown;
}

}  // namespace myelin
