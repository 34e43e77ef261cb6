#pragma once

#include <algorithm>
#include <array>

#include "base/types.h"

namespace myelin::consensus {

// The network's round trip to a member. Stalls at either end must not count: they would lengthen the patience
// just when a take-over is needed.
class RoundTrip {
 public:
  Nanos get() const { return std::min(smoothed_, std::ranges::min(recent_)); }

  // One sample for each round trip, and a bounded one: messages that sat out a pause, or that echo the clock
  // of an earlier boot, must not pass for a slow network.
  void observe(Nanos sent, Nanos now) {
    if (sent <= sampled_at_ || sent > now) return;
    smoothed_ = (smoothed_ + std::min(now - sent, 2 * smoothed_ + kMillisecond)) / 2;
    std::shift_left(recent_.begin(), recent_.end(), 1);
    recent_.back() = now - sent;
    sampled_at_ = now;
  }

 private:
  Nanos smoothed_ = 0;
  std::array<Nanos, 6> recent_{kNever, kNever, kNever, kNever, kNever, kNever};
  Nanos sampled_at_ = 0;
};

}  // namespace myelin::consensus
