#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <utility>

#include "base/types.h"

namespace myelin::posix {

// Whether a node sends each packet twice. Asking again for a lost frame takes a round trip, and a second
// packet costs microseconds. A node judges the network by the packets that it misses itself, from any peer.
class Repetition {
 public:
  // One loss may be a stray. Two mean that the network is lossy. For the receiving thread only.
  void note_loss(Nanos now) {
    // Packets that this machine had no room for are found missing a little later. More would not help.
    if (const std::uint32_t count = overflows(); std::exchange(overflows_, count) != count) overflowed_ = now;
    if (overflowed_ > now - kSecond) return;
    const bool again = last_loss_ > now - kLongTime;
    until_ = std::max(until_.load(), now + (again ? kLongTime : kShortTime));
    last_loss_ = now;
  }
  bool wanted(Nanos now) const { return now < until_; }

  std::atomic<std::uint64_t> packets = 0;                       // repeats so far
  std::function<std::uint32_t()> overflows = [] { return 0; };  // of the socket, so far

 private:
  static constexpr Nanos kShortTime = 3 * kSecond;
  static constexpr Nanos kLongTime = 30 * kSecond;

  std::uint32_t overflows_ = 0;
  Nanos overflowed_ = -kNever;
  Nanos last_loss_ = -kNever;
  std::atomic<Nanos> until_ = 0;
};

}  // namespace myelin::posix
