#pragma once

#include <bit>
#include <span>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "engine/buffer.h"
#include "engine/prefetch.h"

namespace myelin::engine {

// A ring of unordered lists, one for each coming step. They share a pool of chunks, so memory follows what is
// waiting, and the chunk that was read last, which is still in cache, is the next to be written.
template <class T>
class Buckets {
 public:
  static constexpr std::uint32_t kChunk = 512 / sizeof(T);

  // Small enough to stay in registers. Only one may be in use at a time.
  class Writer {
   public:
    explicit Writer(Buckets& buckets)
        : buckets_(buckets),
          items_(buckets.items_.data()),
          ends_(buckets.ends_.data()),
          mask_(buckets.ends_.size() - 1) {}

    [[gnu::always_inline]] void push(std::uint32_t step, T item) {
      std::uint32_t end = ends_[step & mask_];
      if (end % kChunk == 0) [[unlikely]] {
        end = buckets_.chunk_after(end);
        items_ = buckets_.items_.data();
      }
      items_[end] = item;
      __builtin_prefetch(reinterpret_cast<const char*>(items_ + end) + kCacheLine);
      ends_[step & mask_] = end + 1;
    }

   private:
    Buckets& buckets_;
    T* items_;
    std::uint32_t* ends_;
    std::uint32_t mask_;
  };

  // While all are empty.
  void span(std::uint32_t steps) { ends_.resize(std::max<std::size_t>(ends_.size(), std::bit_ceil(steps))); }
  bool has(std::uint32_t step) const { return ends_[step & (ends_.size() - 1)] != 0; }

  // Takes a chunk from a bucket that has one. All of the chunk may be read, until the next push.
  [[gnu::always_inline]] std::span<const T> pop(std::uint32_t step) {
    std::uint32_t& end = ends_[step & (ends_.size() - 1)];
    const std::uint32_t chunk = (end - 1) / kChunk;
    const std::span<const T> items(items_.data() + chunk * kChunk, end - chunk * kChunk);
    end = std::exchange(links_[chunk], std::exchange(free_, (chunk + 1) * kChunk));
    return items;
  }
  void drop(std::uint32_t step) {
    while (has(step)) pop(step);
  }

  // In a large module all this has left the cache since the last round.
  void prefetch_index(std::uint32_t step, Burst& burst) const {
    if (links_.empty()) return;
    for (std::size_t later = 0; later < std::min(ends_.size(), 2 * kLikeliestSteps);
         later += kCacheLine / sizeof ends_[0])
      burst.add(&ends_[(step + later) & (ends_.size() - 1)], 1);
    burst.add(links_.data(), links_.size());
  }
  void prefetch_for_pushes(std::uint32_t step) const {
    if (links_.empty()) return;
    for (std::size_t later = 0; later < std::min(ends_.size(), kLikeliestSteps); ++later)
      prefetch_lines(ends_[(step + later) & (ends_.size() - 1)], 1);
  }
  void prefetch_for_pops(std::uint32_t step) const {
    constexpr int kMostChunks = 128;
    std::uint32_t end = ends_[step & (ends_.size() - 1)];
    for (int chunks = 0; end != 0 && chunks < kMostChunks; end = links_[(end - 1) / kChunk], ++chunks)
      prefetch_lines((end - 1) / kChunk * kChunk, kLines);
  }

 private:
  static constexpr std::size_t kLikeliestSteps = 128;
  static constexpr std::size_t kLines = kChunk * sizeof(T) / kCacheLine;

  [[gnu::always_inline]] void prefetch_lines(std::uint32_t first, std::size_t lines) const {
#pragma GCC unroll 8
    for (std::size_t line = 0; line < lines; ++line) {
      // The compiler would drop a loop of nothing but its own prefetches.
      asm volatile("prefetcht0 (%0)"
                   :
                   : "r"(std::bit_cast<std::uintptr_t>(items_.data() + first) + line * kCacheLine));
    }
  }

  [[gnu::noinline]] std::uint32_t chunk_after(std::uint32_t end) {
    if (free_ == 0) {
      links_.push_back(0);
      MYELIN_CHECK(links_.size() * kChunk < UINT32_MAX);
      free_ = links_.size() * kChunk;
      items_.grow(free_);
    }
    const std::uint32_t first = free_ - kChunk;
    free_ = std::exchange(links_[first / kChunk], end);
    prefetch_lines(first, kLines / 2);
    if (free_ != 0) prefetch_lines(free_ - kChunk, 1);
    return first;
  }

  // A list, also that of the free chunks, is known by where its last chunk's items end, or by 0 if it is
  // empty.
  Buffer<T> items_;
  std::vector<std::uint32_t> links_;  // by chunk: the rest of its list
  std::vector<std::uint32_t> ends_{0};
  std::uint32_t free_ = 0;
};

}  // namespace myelin::engine
