#pragma once

#include <functional>

#include "base/types.h"

namespace myelin {

// XXH3, 64 bits. Pass one result as the next seed to chain.
Digest hash(ByteView bytes, Digest seed = 0);
// The same as of all the parts together, up to the first that is empty.
Digest hash_parts(const std::function<ByteView()>& next_part, Digest seed);

}  // namespace myelin
