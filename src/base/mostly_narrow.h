#pragma once

#include <cstdint>
#include <vector>

namespace myelin {

// Numbers that are encoded in 32 bits each if they all fit.
struct MostlyNarrow : std::vector<std::int64_t> {
  using vector::vector;

  // Room for 35 years of microseconds, whose nanoseconds can still be added up.
  static bool can_hold(std::int64_t number) { return number > -(1LL << 50) && number < (1LL << 50); }
};

}  // namespace myelin
