#include "platform/posix/compute_pool.h"

#include <algorithm>
#include <utility>

namespace myelin::posix {

ComputePool::ComputePool(unsigned threads, Priority priority) : width_(threads) {
  const bool low = priority == Priority::kLow;
  for (unsigned id = 0; id < threads; ++id) {
    threads_.push_back(start_thread((low ? "aside-" : "job-") + std::to_string(id), [this, low] {
      if (low) give_way();
      serve();
    }));
  }
}

void ComputePool::stop() {
  if (const Lock lock(mutex_); std::exchange(stopping_, true)) return;
  has_work_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  jobs_.clear();
}

void ComputePool::submit(std::int64_t rank, Job job) {
  const Lock lock(mutex_);
  jobs_.emplace(rank, std::move(job));
  has_work_.notify_one();
}

void ComputePool::serve() {
  for (Lock lock(mutex_); !stopping_;) {
    const auto loop =
        std::ranges::find_if(loops_, [this](const Loop* open) { return open->running < width_; });
    if (!jobs_.empty()) {
      Job job = std::move(jobs_.extract(jobs_.begin()).mapped());
      lock.unlock();
      std::exchange(job, nullptr)(*this);
      lock.lock();
    } else if (loop != loops_.end()) {
      run_next(**loop, lock);
    } else {
      has_work_.wait(lock);
    }
  }
}

void ComputePool::run_next(Loop& loop, Lock& lock) {
  const std::size_t index = loop.begun++;
  ++loop.running;
  if (loop.begun == loop.count) loops_.remove(&loop);
  lock.unlock();
  std::exception_ptr failure;
  try {
    loop.body(index);
  } catch (...) {
    failure = std::current_exception();
  }
  lock.lock();
  if (!loop.failure) loop.failure = std::move(failure);
  if (--loop.running == 0) loop_ended_.notify_all();
}

void ComputePool::for_each(std::size_t count, const std::function<void(std::size_t)>& body) {
  if (count <= 1 || width_ == 1) return Serial().for_each(count, body);
  Loop loop{body, count};
  Lock lock(mutex_);
  loops_.push_back(&loop);
  for (std::size_t helper = 1; helper < std::min<std::size_t>(count, width_); ++helper)
    has_work_.notify_one();
  while (loop.begun < count) run_next(loop, lock);
  loop_ended_.wait(lock, [&] { return loop.running == 0; });
  if (loop.failure) std::rethrow_exception(loop.failure);
}

}  // namespace myelin::posix
