#include "base/hash.h"

#include "linkage/xxhash.h"

namespace myelin {

Digest hash(ByteView bytes, Digest seed) {
  const auto fastest = __builtin_cpu_supports("avx512f") ? xxh3_avx512f
                       : __builtin_cpu_supports("avx2")  ? xxh3_avx2
                                                         : xxh3_sse2;
  return fastest(bytes.data(), bytes.size(), seed);
}

}  // namespace myelin
