#include "platform/posix/fork_join.h"

#include <utility>

namespace myelin::posix {

void ForkJoin::open(std::size_t count, const Body& body) {
  body_ = &body;
  for (std::size_t thread = 0; thread < shares_.size(); ++thread) {
    shares_[thread].next.store(count * thread / shares_.size(), std::memory_order_relaxed);
    shares_[thread].end = count * (thread + 1) / shares_.size();
  }
  state_ |= kOpen;
}

template <class Stay>
bool ForkJoin::work(std::size_t thread, const Stay& stay) {
  bool worked = false;
  for (std::size_t offset = 0; offset < shares_.size(); ++offset) {
    Share& share = shares_[(thread + offset) % shares_.size()];
    while (share.next.load(std::memory_order_relaxed) < share.end) {
      if (!stay()) return worked;
      const std::size_t index = share.next.fetch_add(1, std::memory_order_relaxed);
      if (index >= share.end) break;
      worked = true;
      try {
        (*body_)(index);
      } catch (...) {
        if (!failed_.test_and_set()) failure_ = std::current_exception();
      }
    }
  }
  return worked;
}

void ForkJoin::finish(std::size_t thread, std::chrono::nanoseconds patience) {
  work(thread, [] { return true; });
  state_ &= ~kOpen;
  const Nanos idle_since = monotonic_now();
  if (!spin_until([this] { return state_ == 0; }, patience)) {
    for (unsigned helpers = state_; helpers != 0; helpers = state_) state_.wait(helpers);
  }
  lent_time_.fetch_sub(monotonic_now() - idle_since, std::memory_order_relaxed);
  body_ = nullptr;
  if (failure_) {
    failed_.clear();
    std::rethrow_exception(std::exchange(failure_, nullptr));
  }
}

bool ForkJoin::help(std::size_t thread, const std::atomic<std::size_t>& waiting_jobs) {
  if ((state_ & kOpen) == 0) return false;
  const Nanos began = monotonic_now();
  const bool worked = (state_++ & kOpen) != 0 && work(thread, [&] { return waiting_jobs == 0; });
  if (worked) lent_time_.fetch_add(monotonic_now() - began, std::memory_order_relaxed);
  if (--state_ == 0) state_.notify_one();
  return worked;
}

}  // namespace myelin::posix
