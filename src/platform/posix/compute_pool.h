#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>

#include "base/parallel.h"
#include "base/types.h"
#include "platform/posix/fork_join.h"
#include "platform/posix/thread.h"

namespace myelin::posix {

// Runs jobs by rank, and lends idle threads to the parallel loops of running ones.
//
// Waking a thread costs more than a small job does, so only as many are woken as the waiting work seems to
// need. One is always on its way while a job waits, so a wrong guess never leaves it behind a long one.
class ComputePool {
 public:
  enum class Priority : std::uint8_t { kUsual, kLow };

  // `complete` hands over a finished job, and `announce` wakes whoever takes them.
  ComputePool(std::size_t threads, Complete complete, std::function<void()> announce,
              Priority priority = Priority::kUsual);
  // Waits for the running jobs and drops the rest.
  ~ComputePool();

  void submit(std::int64_t rank, std::function<void(Parallel&)> work, std::function<void()> done);

 private:
  struct Job {
    std::function<void(Parallel&)> work;
    std::function<void()> done;
  };

  struct Worker final : Parallel {
    Worker(ComputePool& owner, std::size_t index, std::size_t threads)
        : pool(owner), id(index), loop(threads) {}
    void for_each(std::size_t count, const std::function<void(std::size_t)>& body) override;
    unsigned width() const override { return pool.workers_.size(); }
    void expect_more(bool more) override { more_loops.store(more, std::memory_order_relaxed); }

    ComputePool& pool;
    std::size_t id;
    ForkJoin loop;
    std::atomic<bool> more_loops = false;
    std::condition_variable alarm;
    bool asleep = false;
    bool woken_for_loop = false;
    std::thread thread;
  };

  using Lock = std::unique_lock<std::mutex>;

  void serve(Worker& self);
  void run_jobs(Worker& self);
  std::chrono::nanoseconds help_others(const Worker& self);
  bool sleep(Worker& self, std::uint64_t loops_seen);
  void announce_loop(std::size_t helpers);
  void wake_for_jobs(Lock lock);
  void wake(Lock lock, std::size_t count, bool for_loop);

  Complete complete_;
  std::function<void()> announce_;
  std::deque<Worker> workers_;

  std::mutex mutex_;
  std::multimap<std::int64_t, Job> jobs_;
  std::vector<Worker*> sleepers_;  // the last has the warmest cache
  std::size_t waking_ = 0;
  std::size_t running_ = 0;
  Nanos typical_job_ = kMillisecond;

  // What spinning threads watch, away from what the mutex guards.
  alignas(kCacheLine) std::atomic<std::size_t> waiting_jobs_ = 0;
  std::atomic<std::uint64_t> loops_opened_ = 0;
  std::atomic<std::size_t> sleeping_ = 0;
  std::atomic<bool> stopping_ = false;
};

}  // namespace myelin::posix
