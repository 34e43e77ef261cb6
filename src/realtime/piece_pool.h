// The pieces of one stage of a tick. A piece goes through much the same memory in every tick, so each thread
// owns a range of them, and takes another's only once its own are gone.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

namespace myelin {

class PiecePool {
 public:
  explicit PiecePool(unsigned threads) : threads_(threads) {}

  // Once all of the last stage's have been finished.
  void fill(std::uint32_t count) {
    if (free_.size() < count) free_ = std::vector<Flag>(count);
    for (std::uint32_t piece = 0; piece < count; ++piece) free_[piece].store(true, std::memory_order_relaxed);
    count_ = count;
    unfinished_ = count;
    untaken_ = count;
  }

  // The rest is for any thread.
  std::uint32_t untaken() const { return untaken_; }

  // Nothing if another thread was quicker.
  std::optional<std::uint32_t> take(unsigned thread) {
    std::uint32_t untaken = untaken_;
    if (untaken == 0 || !untaken_.compare_exchange_strong(untaken, untaken - 1)) return std::nullopt;
    // A node may have more threads than the run was planned with.
    thread %= threads_;
    // One is now reserved, so the stage cannot end, and the search does.
    const std::uint32_t first = thread * count_ / threads_;
    for (std::uint32_t piece = first; piece < (thread + 1) * count_ / threads_; ++piece) {
      if (claim(piece)) return piece;
    }
    // Going backwards takes those that their owners would come to last.
    for (std::uint32_t piece = first;;) {
      piece = (piece == 0 ? count_ : piece) - 1;
      if (claim(piece)) return piece;
    }
  }

  // Says whether that was the last.
  bool finish_one() { return --unfinished_ == 0; }

 private:
  using Flag = std::atomic<bool>;

  bool claim(std::uint32_t piece) { return free_[piece] && free_[piece].exchange(false); }

  const unsigned threads_;
  std::uint32_t count_ = 0;
  std::vector<Flag> free_;
  std::atomic<std::uint32_t> untaken_ = 0;
  std::atomic<std::uint32_t> unfinished_ = 0;
};

}  // namespace myelin
