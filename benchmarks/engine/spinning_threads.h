#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "base/parallel.h"

namespace myelin {

// Threads that are always idle, so that a benchmark times the engine and no scheduler.
class SpinningThreads final : public Parallel {
 public:
  explicit SpinningThreads(unsigned threads) : threads_(threads) {
    for (unsigned thread = 1; thread < threads; ++thread) {
      helpers_.emplace_back([this, thread](const std::stop_token& stop) {
        for (std::size_t served = 0; !stop.stop_requested();) {
          if (rounds_.load(std::memory_order_acquire) == served) {
            __builtin_ia32_pause();
            continue;
          }
          ++served;
          work(thread);
        }
      });
    }
  }

  void for_each(std::size_t count, const std::function<void(std::size_t)>& body) override {
    count_ = count;
    body_ = &body;
    next_.store(threads_, std::memory_order_relaxed);
    working_.store(threads_, std::memory_order_relaxed);
    rounds_.fetch_add(1, std::memory_order_release);
    work(0);
    while (working_.load(std::memory_order_acquire) != 0) __builtin_ia32_pause();
  }
  unsigned width() const override { return threads_; }

 private:
  void work(std::size_t first) {
    for (std::size_t index = first; index<count_; index = count_> threads_ ? next_++ : count_)
      (*body_)(index);
    working_.fetch_sub(1, std::memory_order_release);
  }

  unsigned threads_;
  std::size_t count_ = 0;
  const std::function<void(std::size_t)>* body_ = nullptr;
  std::atomic<std::size_t> rounds_ = 0;
  alignas(64) std::atomic<std::size_t> next_ = 0;
  std::atomic<std::size_t> working_ = 0;
  std::vector<std::jthread> helpers_;
};

}  // namespace myelin
