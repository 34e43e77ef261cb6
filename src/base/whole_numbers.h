// A short form for floats that are all whole, such as a camera's events or pixels.
#pragma once

#include "base/types.h"

namespace myelin {

// Marks a member in fields() for that form.
template <class Floats>
struct MayBeWhole {
  Floats& values;
};

// Empty if there are few, or one is not a whole number from 0 to 2^24.
Bytes pack_whole_numbers(std::span<const float> values);
// Throws DecodeError.
std::vector<float> unpack_whole_numbers(ByteView bytes, std::size_t count);

}  // namespace myelin
