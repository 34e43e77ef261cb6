// Main memory takes 200 ns or more to answer, but gives a line every 3 ns when asked for many at once. A
// prefetch whose page is not in the TLB holds up the instructions behind it, so scattered ones must come in
// bursts, not spread through other work. See journal/engine-memory-latency.md.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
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

// A load whose value goes unused, so others may be writing it. Unlike a prefetch instruction, it is not
// dropped when many are under way.
[[gnu::always_inline]] inline void touch(const void* line) {
  asm volatile("cmpb $0, (%0)" : : "r"(line) : "cc");
}

// With the built-in one, g++ takes a function that does nothing else to have no effect, and drops its calls.
[[gnu::always_inline]] inline void prefetch_to_read(const void* line) {
  asm volatile("prefetcht0 %a0" : : "p"(line));
}

// Takes the line from other cores too. Compilers give this instruction only when told the processor.
[[gnu::always_inline]] inline void prefetch_to_write(const void* line) {
  asm volatile("prefetchw %a0" : : "p"(line));
}

// The values must exist.
template <class T>
[[gnu::always_inline]] inline void prefetch(const T* first, std::size_t count = 1) {
  for_each_line(first, count, [](const void* line) { touch(line); });
}

// Collects addresses and fetches them together. The fewer instructions lie between the misses, the more of
// them are under way at once.
class Burst {
 public:
  // Where to write up to `most` addresses, and then where they end.
  [[gnu::always_inline]] std::uintptr_t* room_for(std::size_t most) {
    if (size_ + most > lines_.size()) fetch();
    return lines_.data() + size_;
  }
  [[gnu::always_inline]] void end_at(const std::uintptr_t* end) { size_ = end - lines_.data(); }
  template <class T>
  void add(const T* first, std::size_t count) {
    for_each_line(first, count, [this](const void* line) {
      *room_for(1) = std::bit_cast<std::uintptr_t>(line);
      ++size_;
    });
  }
  [[gnu::always_inline]] void fetch() {
#pragma GCC unroll 4
    for (const std::uintptr_t line : std::span(lines_).first(size_))
      __builtin_prefetch(std::bit_cast<const void*>(line));
#pragma GCC unroll 4
    for (const std::uintptr_t line : std::span(lines_).first(size_)) touch(std::bit_cast<const void*>(line));
    size_ = 0;
  }

 private:
  std::array<std::uintptr_t, 768> lines_;
  std::uint32_t size_ = 0;
};

// For each line of a loop that goes through an array. The processor's own prefetching stops at every page.
[[gnu::always_inline]] inline void prefetch_next_page(const void* place) {
  __builtin_prefetch(static_cast<const char*>(place) + 4096);
}

}  // namespace myelin::engine
