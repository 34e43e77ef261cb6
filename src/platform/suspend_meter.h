#pragma once

#include <algorithm>

#include "platform/tick_host.h"

namespace myelin {

// Tells for how long this machine was suspended, which its monotonic clock leaves out.
class SuspendMeter {
 public:
  explicit SuspendMeter(TickHost& host) {
    // A thread that is held up between two readings finds too little.
    for (int reading = 0; reading < 3; ++reading) {
      const Nanos since_boot = host.since_boot();
      suspended_ = std::max(suspended_, since_boot - host.now());
    }
  }

  // Since the last call, or 0. `since_boot` must have been read before `now`.
  Nanos slept(Nanos since_boot, Nanos now) {
    const Nanos more = since_boot - now - suspended_;
    suspended_ += std::max<Nanos>(more, 0);
    return more > kLeastSuspend ? more : 0;
  }

 private:
  static constexpr Nanos kLeastSuspend = 10 * kMillisecond;

  Nanos suspended_ = INT64_MIN;  // in all
};

}  // namespace myelin
