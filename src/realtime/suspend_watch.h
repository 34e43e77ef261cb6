#pragma once

#include <algorithm>
#include <utility>

#include "platform/suspend_meter.h"
#include "realtime/run_view.h"

namespace myelin {

// A suspend stops this machine's clock, and ticks are finished before the node's thread has found that out.
class SuspendWatch {
 public:
  explicit SuspendWatch(TickHost& host) : meter_(host) {}

  // How far the view's clock is still behind. `since_boot` must have been read before `now`.
  Nanos unseen(Nanos since_boot, Nanos now, const RunView& view) {
    const Nanos slept = meter_.slept(since_boot, now);
    const bool same_clock = std::exchange(clock_, view.clock) == view.clock;
    if (!same_clock) trusted_until_ = INT64_MIN;
    if (same_clock && slept > 0) {
      offset_ += slept;
      trusted_until_ = now + kTimeToLearn;
    }
    if (now >= trusted_until_) offset_ = view.clock_offset;
    return std::max<Nanos>(offset_ - view.clock_offset, 0);
  }

 private:
  // A view that has not moved by then is right: the leader was suspended too.
  static constexpr Nanos kTimeToLearn = 200 * kMillisecond;

  SuspendMeter meter_;
  std::uint64_t clock_ = 0;
  Nanos offset_ = 0;  // from this machine's clock to that one
  Nanos trusted_until_ = INT64_MIN;
};

}  // namespace myelin
