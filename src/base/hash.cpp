#include "base/hash.h"

#include "linkage/xxhash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace myelin {

Digest hash(ByteView bytes, Digest seed) {
  const auto fastest = __builtin_cpu_supports("avx512f") ? xxh3_avx512f
                       : __builtin_cpu_supports("avx2")  ? xxh3_avx2
                                                         : xxh3_sse2;
  return fastest(bytes.data(), bytes.size(), seed);
}

Digest hash_parts(const std::function<ByteView()>& next_part, Digest seed) {
  XXH3_state_t state{};
  XXH3_64bits_reset_withSeed(&state, seed);
  for (ByteView part = next_part(); !part.empty(); part = next_part())
    XXH3_64bits_update(&state, part.data(), part.size());
  return XXH3_64bits_digest(&state);
}

}  // namespace myelin
