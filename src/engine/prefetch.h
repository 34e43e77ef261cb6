// Main memory takes 200 ns or more to answer, but gives a line every 3 ns when asked for many at once. A
// prefetch whose page is not in the TLB holds up the instructions behind it, so scattered ones must come in
// bursts, not spread through other work. See journal/engine-memory-latency.md.
#pragma once

#include <array>
#include <cstddef>
#include <span>

namespace myelin::engine {

inline constexpr std::size_t kCacheLine = 64;

// Calls visit(address) for each cache line of some values, and perhaps twice for the last.
template <class T, class Visit>
[[gnu::always_inline]] inline void for_each_line(const T* first, std::size_t count, const Visit& visit) {
  if (count == 0) return;
  const auto* bytes = reinterpret_cast<const char*>(first);
  for (std::size_t byte = 0; byte < count * sizeof(T); byte += kCacheLine) visit(bytes + byte);
  visit(bytes + count * sizeof(T) - 1);
}

template <class T>
[[gnu::always_inline]] inline void prefetch(const T* first, std::size_t count = 1) {
  for_each_line(first, count,
                [](const void* line) __attribute__((always_inline)) { __builtin_prefetch(line); });
}

// Collects addresses from several places, and fetches them together.
class Burst {
 public:
  static constexpr std::size_t kMost = 512;

  std::size_t size() const { return end_ - lines_.data(); }
  // Calls write(first), which puts up to `most` addresses there and returns their end.
  template <class Write>
  [[gnu::always_inline]] void add(std::size_t most, const Write& write) {
    if (size() + most > kMost) fetch();
    end_ = write(end_);
  }
  [[gnu::always_inline]] void fetch() {
#pragma GCC unroll 4
    for (const void* line : std::span(lines_.data(), end_)) __builtin_prefetch(line);
    end_ = lines_.data();
  }

 private:
  std::array<const void*, kMost> lines_;
  const void** end_ = lines_.data();
};

// For each line of a loop that goes through an array. The processor's own prefetching stops at every page.
[[gnu::always_inline]] inline void prefetch_next_page(const void* place) {
  __builtin_prefetch(static_cast<const char*>(place) + 4096);
}

}  // namespace myelin::engine
