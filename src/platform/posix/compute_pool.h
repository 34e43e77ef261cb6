#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "platform/posix/fork_join.h"
#include "platform/posix/waiting_room.h"
#include "platform/tick_host.h"

namespace myelin::posix {

// Runs jobs by rank, and lends idle threads to the parallel loops of running ones.
//
// On a virtual machine, waking a thread costs as much as a small job. So only as many are awake as the jobs
// say that they are worth. There is one more thread than may compute, so that one is always left to listen.
class ComputePool {
 public:
  enum class Priority : std::uint8_t { kUsual, kLow };
  // All are called on the pool's threads, and may submit jobs.
  struct Handlers {
    // After a brief job it must also see to the other two, which may not have been called meanwhile.
    std::function<void(const ComputeJob&, const JobTimes&)> finished;
    std::function<void()> readable;  // the descriptor that the room watches
    std::function<void()> alarm;
  };

  ComputePool(std::size_t threads, Handlers handlers, Priority priority = Priority::kUsual);
  ~ComputePool() { stop(); }

  WaitingRoom& room() { return room_; }
  // Empties `jobs`.
  void submit(std::vector<ComputeJob>& jobs);
  // Waits for the running jobs. No others will run.
  void stop();

 private:
  struct Worker final : Parallel {
    Worker(ComputePool& owner, std::size_t index) : pool(owner), id(index), loop(owner.threads_ + 1) {}
    void for_each(std::size_t count, const std::function<void(std::size_t)>& body) override;
    void expect_more(bool more) override { more_loops.store(more, std::memory_order_relaxed); }
    unsigned width() const override { return job_width; }

    ComputePool& pool;
    std::size_t id;
    ForkJoin loop;
    unsigned job_width = 1;
    std::atomic<bool> more_loops = false;
    std::thread thread;
  };
  using Lock = std::unique_lock<std::mutex>;
  // Threads, in parts small enough to add up exactly.
  using Demand = std::int64_t;
  static constexpr Demand kOneThread = 1024;

  Demand demand_of(const ComputeJob& job) const;
  void serve(Worker& self);
  void run_job(Worker& self, Lock& lock);
  void help(const Worker& self, std::uint64_t& loops_seen);
  void sleep(Lock& lock);
  void listen_unless_brief();
  void announce_loop(std::size_t helpers);
  std::size_t missing_threads() const;
  void wake_for_jobs(Lock& lock);
  void wake(Lock& lock, std::size_t count);

  const std::size_t threads_;
  const Handlers handlers_;
  WaitingRoom room_;
  std::deque<Worker> workers_;

  std::mutex mutex_;
  std::multimap<std::int64_t, ComputeJob> jobs_;
  Demand demand_ = 0;           // of the waiting and the running jobs
  std::size_t computing_ = 0;   // threads that run a job or help one
  std::size_t brief_jobs_ = 0;  // running
  bool muted_ = false;
  std::size_t asleep_ = 0;
  std::vector<std::uint32_t> silent_bells_;  // the others have been rung

  // What spinning threads watch, away from what the mutex guards.
  alignas(kCacheLine) std::atomic<std::size_t> waiting_jobs_ = 0;
  std::atomic<std::uint64_t> loops_opened_ = 0;
  std::atomic<bool> stopping_ = false;
};

}  // namespace myelin::posix
