// Main memory takes 200 ns or more to answer, but gives a line every 3 ns when asked for many at once. A
// prefetch whose page is not in the TLB holds up the instructions behind it, so scattered ones must come in
// bursts, not spread through other work. See journal/engine-memory-latency.md.
#pragma once

#include <cstddef>

namespace myelin::engine {

inline constexpr std::size_t kCacheLine = 64;

template <class T>
[[gnu::always_inline]] inline void prefetch(const T* first, std::size_t count = 1) {
  const auto* bytes = reinterpret_cast<const char*>(first);
  for (std::size_t byte = 0; byte < count * sizeof(T); byte += kCacheLine) __builtin_prefetch(bytes + byte);
  __builtin_prefetch(bytes + count * sizeof(T));
}

// For each line of a loop that goes through an array. The processor's own prefetching stops at every page.
[[gnu::always_inline]] inline void prefetch_next_page(const void* place) {
  __builtin_prefetch(static_cast<const char*>(place) + 4096);
}

}  // namespace myelin::engine
