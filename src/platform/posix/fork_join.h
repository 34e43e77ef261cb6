#pragma once

#include <atomic>
#include <chrono>
#include <exception>
#include <functional>
#include <vector>

#include "platform/posix/thread.h"

namespace myelin::posix {

inline constexpr std::size_t kCacheLine = 64;

// Less than it takes to sleep and be woken.
inline constexpr std::chrono::microseconds kShortSpin{30};

// Busy-waits for `ready`. False if it never came.
template <class Ready>
bool spin_until(const Ready& ready, std::chrono::nanoseconds patience) {
  const auto end = std::chrono::steady_clock::now() + patience;
  while (!ready()) {
    if (std::chrono::steady_clock::now() >= end) return false;
#if defined(__x86_64__)
    __builtin_ia32_pause();
#endif
  }
  return true;
}

// For a mutex that is held for less time than sleeping takes.
template <class Lock>
void lock_soon(Lock& lock) {
  if (!lock.try_lock() && !spin_until([&] { return lock.try_lock(); }, kShortSpin)) lock.lock();
}

// One thread's parallel loop, which any other may join while it lasts.
//
// The indices are cut into a fixed share for each thread of the pool. A thread works through its own share
// and then takes from the others', so nobody ever waits for a thread that has not started.
class ForkJoin {
 public:
  using Body = std::function<void(std::size_t)>;

  explicit ForkJoin(std::size_t threads) : shares_(threads) {}

  // The owner calls these two in turn. finish() returns when every index is done, or rethrows. It
  // spins for `patience` before it sleeps.
  void open(std::size_t count, const Body& body);
  void finish(std::size_t thread, std::chrono::nanoseconds patience);
  // Whether a body is running. For the owner and for bodies only.
  bool active() const { return body_ != nullptr; }

  // Runs indices until none is left or `waiting_jobs` is not zero. True if it ran any.
  bool help(std::size_t thread, const std::atomic<std::size_t>& waiting_jobs);
  // For the owner: the time that helpers have spent since the last call, less its own wait for them.
  Nanos take_lent_time() { return lent_time_.exchange(0, std::memory_order_relaxed); }

 private:
  static constexpr unsigned kOpen = 1U << 31;

  struct alignas(kCacheLine) Share {
    std::atomic<std::size_t> next = 0;
    std::size_t end = 0;
  };

  template <class Stay>
  bool work(std::size_t thread, const Stay& stay);

  std::vector<Share> shares_;
  const Body* body_ = nullptr;
  std::atomic_flag failed_;
  std::exception_ptr failure_;
  alignas(kCacheLine) std::atomic<unsigned> state_ = 0;  // kOpen, plus the number of helpers inside
  std::atomic<Nanos> lent_time_ = 0;
};

}  // namespace myelin::posix
