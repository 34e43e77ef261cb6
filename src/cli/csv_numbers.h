#pragma once

#include <charconv>

namespace myelin {

inline constexpr std::size_t kNumberBytes = 24;  // enough for any tick, index or float

// With the fewest digits that read back the same. Returns the end.
template <class Number>
char* put(char* at, Number number, char after) {
  at = std::to_chars(at, at + kNumberBytes, number).ptr;
  *at = after;
  return at + 1;
}

}  // namespace myelin
