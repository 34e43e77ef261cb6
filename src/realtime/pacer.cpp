#include "realtime/pacer.h"

#include <algorithm>

namespace myelin {

Pacer::Gate Pacer::gate(Nanos now, Tick step) const {
  if (!view_.has_clock || view_.over()) return {0, kNever};
  if (view_.phase == Phase::kPreparing) return {view_.hold, kNever};

  const Gate open{computed_end(options_, view_.end), kNever};
  if (!options_.paced) return open;
  const Nanos elapsed = now + options_.lead - view_.start_of(view_.hold);
  const Tick limit = round_down(view_.hold + (elapsed < 0 ? 0 : elapsed / kTickLength + 1), step);
  if (limit >= view_.end) return open;
  return {limit, view_.start_of(std::max(limit + step - 1, view_.hold)) - options_.lead};
}

std::int64_t Pacer::lateness_us(Tick tick, Nanos now) const {
  if (!options_.paced || tick >= view_.end) return kUntimed;
  if (options_.edited && tick < options_.forked_at) return kUntimed;  // it is dormant
  const std::int64_t late_us = lateness_since_resume_us(tick, now);
  if (tick >= view_.overdue.to) return late_us;
  return std::max(late_us, (view_.overdue.reached - tick - 1) * kTickLength / kMicrosecond);
}

std::int64_t Pacer::lateness_since_resume_us(Tick tick, Nanos now) const {
  // The last clock had sealed up to `hold`. A run that was on time only repeats what it had finished then.
  if (tick < view_.hold)
    return view_.resumed_late ? (view_.hold - tick) * kTickLength / kMicrosecond : kUntimed;
  if (!view_.running()) return kUntimed;
  const Nanos late = now - view_.start_of(tick + 1);
  return std::max(late / kMicrosecond, kUntimed + 1);
}

}  // namespace myelin
