// Work that any number of threads can join while it lasts. A core can start late or be half as fast as the
// next, so nothing is dealt out beforehand.
#pragma once

#include <algorithm>
#include <atomic>

#include "model/model.h"

namespace myelin::engine {

// An estimate of time, in units of one synaptic event. It only shares work out, and changes no result.
using Cost = std::uint64_t;

// Of clearing one more thread's sums for some slots, and fetching them from its cache.
constexpr Cost cost_of_own_sums(std::uint32_t slots) { return slots / 2; }

// Some like items, which can be done in any parts.
struct Load {
  std::uint32_t items = 0;
  Cost cost = 0;  // of all, and not 0 if there are any
};

// Loads laid end to end, from which threads take pieces that shrink toward the end.
class alignas(64) SharedWork {
 public:
  static constexpr Cost kShortestPiece = 4096;  // 20 times what it takes to begin on one

  // While no thread is at it.
  void reset() {
    threads_.store(0, std::memory_order_relaxed);
    for (std::atomic<Cost>* cost : {&total_, &taken_, &done_}) cost->store(0, std::memory_order_relaxed);
    complete_.store(false, std::memory_order_relaxed);
  }

  // Enters if no thread has.
  template <class Entries, class LoadOf>
  bool begin(const Entries& entries, const LoadOf& load_of) {
    if (threads_.load(std::memory_order_acquire) != 0) return false;
    Cost total = 0;
    for (const auto& entry : entries) total += load_of(entry).cost;
    total_.store(total, std::memory_order_relaxed);
    std::uint32_t none = 0;
    return threads_.compare_exchange_strong(none, 1, std::memory_order_acq_rel);
  }
  // After that failed: enters if every thread would then have more than `worthwhile` to do.
  bool join(Cost worthwhile) {
    for (std::uint32_t threads = threads_.load(std::memory_order_relaxed);
         left() > worthwhile * (threads + 1);) {
      if (threads_.compare_exchange_weak(threads, threads + 1, std::memory_order_relaxed)) return true;
    }
    return false;
  }

  // Once entered, calls body(entry, items) until nothing is left to take, and then close(). `longest` limits
  // a piece, and is 0 for a thread that is alone.
  template <class Entries, class LoadOf, class Body, class Close>
  void take(Entries& entries, const LoadOf& load_of, Cost longest, const Body& body, const Close& close) {
    const Cost total = total_.load(std::memory_order_relaxed);
    auto entry = entries.begin();
    Cost start = 0;  // of that entry
    Cost mine = 0;
    while (left() > 0) {
      const Cost share = left() / (threads_.load(std::memory_order_relaxed) + 2);
      const Cost piece = longest == 0 ? total : std::max(std::min(share, longest), kShortestPiece);
      const Cost from = std::min(taken_.fetch_add(piece, std::memory_order_relaxed), total);
      const Cost to = std::min(from + piece, total);
      mine += to - from;
      for (; start < to; ++entry) {
        const Load load = load_of(*entry);
        const NeuronRange items = {item_at(load, start, from), item_at(load, start, to)};
        if (items.first < items.last) body(*entry, items);
        if (start + load.cost > to) break;
        start += load.cost;
      }
    }
    close();
    if (done_.fetch_add(mine, std::memory_order_acq_rel) + mine == total) {
      complete_.store(true, std::memory_order_release);
    }
  }

  // If so, all that its threads wrote can be read.
  bool is_complete() const { return complete_.load(std::memory_order_acquire); }

 private:
  static std::uint32_t item_at(Load load, Cost start, Cost place) {
    if (place <= start) return 0;
    return place >= start + load.cost ? load.items : __uint128_t{place - start} * load.items / load.cost;
  }
  Cost left() const {
    const Cost total = total_.load(std::memory_order_relaxed);
    return total - std::min(total, taken_.load(std::memory_order_relaxed));
  }

  std::atomic<std::uint32_t> threads_ = 0;
  std::atomic<bool> complete_ = false;
  std::atomic<Cost> total_ = 0;
  std::atomic<Cost> taken_ = 0;
  std::atomic<Cost> done_ = 0;
};

}  // namespace myelin::engine
