// A short form for floats that are all whole, such as a camera's events or pixels.
#pragma once

#include "base/types.h"

namespace myelin {

// Empty if there are few, or one is not a whole number from 0 to 2^24.
Bytes pack_whole_numbers(std::span<const float> values);
// Throws DecodeError unless the bytes are as long as that many numbers take. It does not look at those.
void check_whole_numbers(ByteView bytes, std::size_t count);
// Overwrites `values`. Throws DecodeError.
void unpack_whole_numbers(ByteView bytes, std::size_t count, std::vector<float>& values);

}  // namespace myelin
