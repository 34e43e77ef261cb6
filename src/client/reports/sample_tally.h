#pragma once

#include <algorithm>

#include "base/types.h"

namespace myelin {

inline constexpr const char* kRangeSensor = "range";  // the rover's

// What became of a sensor's samples. Ticks are told in ascending order, and one that is skipped had none.
struct SampleTally {
  std::int64_t sent = 0;
  std::int64_t accepted = 0;
  std::int64_t late = 0;
  Tick longest_gap = 0;  // the most ticks in a row without an accepted sample
  Tick gap_from = 0;     // the tick after the last accepted one

  void accept(Tick tick) {
    ++accepted;
    reach(tick);
    gap_from = std::max(gap_from, tick + 1);
  }

  // No more samples will be accepted for the ticks before this one.
  void reach(Tick tick) { longest_gap = std::max(longest_gap, tick - gap_from); }
};

}  // namespace myelin
