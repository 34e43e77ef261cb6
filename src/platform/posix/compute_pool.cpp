#include "platform/posix/compute_pool.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace myelin::posix {
namespace {

// The threads of a loop end up to one index apart. This outlasts a usual one, so that the early threads are
// still awake for the next loop, and the owner when the last index ends.
constexpr std::chrono::microseconds kSpinForNextLoop{120};

}  // namespace

ComputePool::ComputePool(std::size_t threads, Handlers handlers, Priority priority)
    : threads_(threads), handlers_(std::move(handlers)), room_(threads) {
  for (std::uint32_t bell = 0; bell < threads; ++bell) silent_bells_.push_back(bell);
  for (std::size_t id = 0; id <= threads; ++id) workers_.emplace_back(*this, id);
  const bool low = priority == Priority::kLow;
  for (Worker& worker : workers_) {
    worker.thread =
        start_thread((low ? "aside-" : "compute-") + std::to_string(worker.id), [this, &worker, low] {
          if (low) give_way();
          serve(worker);
        });
  }
}

void ComputePool::stop() {
  if (stopping_.exchange(true)) return;
  room_.close();
  for (Worker& worker : workers_) worker.thread.join();
  jobs_.clear();
}

ComputePool::Demand ComputePool::demand_of(const ComputeJob& job) const {
  const double threads = std::min(job.threads > 1 ? std::ceil(job.threads) : job.threads, 1.0 * threads_);
  return std::max<Demand>(std::lround(threads * kOneThread), 1);
}

void ComputePool::submit(std::vector<ComputeJob>& jobs) {
  Lock lock(mutex_, std::defer_lock);
  lock_soon(lock);
  for (ComputeJob& job : jobs) {
    demand_ += demand_of(job);
    jobs_.emplace(job.rank, std::move(job));
  }
  jobs.clear();
  waiting_jobs_ = jobs_.size();
  wake_for_jobs(lock);
}

void ComputePool::Worker::for_each(std::size_t count, const std::function<void(std::size_t)>& body) {
  if (count <= 1 || pool.threads_ == 1 || loop.active()) return Serial().for_each(count, body);
  loop.open(count, body);
  pool.announce_loop(std::min<std::size_t>(count, job_width) - 1);
  loop.finish(id, kSpinForNextLoop);
}

void ComputePool::serve(Worker& self) {
  std::uint64_t loops_seen = 0;
  Lock lock(mutex_);
  while (!stopping_) {
    if (computing_ < threads_ && !jobs_.empty()) {
      run_job(self, lock);
    } else if (computing_ < threads_ && loops_seen != loops_opened_) {
      ++computing_;
      listen_unless_brief();
      lock.unlock();
      help(self, loops_seen);
      lock_soon(lock);
      --computing_;
    } else {
      sleep(lock);
    }
  }
}

void ComputePool::run_job(Worker& self, Lock& lock) {
  ComputeJob job = std::move(jobs_.extract(jobs_.begin()).mapped());
  waiting_jobs_ = jobs_.size();
  ++computing_;
  const Demand demand = demand_of(job);
  brief_jobs_ += job.brief ? 1 : 0;
  listen_unless_brief();
  wake_for_jobs(lock);

  self.job_width = static_cast<unsigned>((demand + kOneThread - 1) / kOneThread);
  self.expect_more(false);
  JobTimes times{.began = monotonic_now()};
  std::exchange(job.work, nullptr)(self);
  times.thread_time = monotonic_now() - times.began + self.loop.take_lent_time();

  lock_soon(lock);
  --computing_;
  brief_jobs_ -= job.brief ? 1 : 0;
  demand_ -= demand;
  lock.unlock();
  handlers_.finished(job, times);
  job.done = nullptr;
  lock_soon(lock);
}

// Returns once a job waits, or no loop has come for as long as one was likely.
void ComputePool::help(const Worker& self, std::uint64_t& loops_seen) {
  std::chrono::nanoseconds patience{};
  do {
    loops_seen = loops_opened_;
    patience = {};
    for (std::size_t offset = 1; offset < workers_.size(); ++offset) {
      Worker& other = workers_[(self.id + offset) % workers_.size()];
      if (!other.loop.help(self.id, waiting_jobs_)) continue;
      const bool more = other.more_loops.load(std::memory_order_relaxed);
      patience = std::max<std::chrono::nanoseconds>(patience, more ? kSpinForNextLoop : kShortSpin);
    }
  } while (spin_until([&] { return waiting_jobs_ > 0 || loops_opened_ != loops_seen; }, patience) &&
           waiting_jobs_ == 0);
  // A loop that it has left for a job may still be open afterwards.
  if (waiting_jobs_ > 0) loops_seen = 0;
}

void ComputePool::listen_unless_brief() {
  if (muted_ != (brief_jobs_ > 0)) room_.mute(muted_ = !muted_);
}

void ComputePool::sleep(Lock& lock) {
  using Kind = WaitingRoom::Event::Kind;
  listen_unless_brief();
  ++asleep_;
  lock.unlock();
  const WaitingRoom::Event event = room_.wait();
  lock_soon(lock);
  --asleep_;
  if (event.kind == Kind::kBell) silent_bells_.push_back(event.bell);
  if (stopping_ || (event.kind != Kind::kReadable && event.kind != Kind::kAlarm)) return;
  lock.unlock();
  event.kind == Kind::kReadable ? handlers_.readable() : handlers_.alarm();
  lock_soon(lock);
}

void ComputePool::announce_loop(std::size_t helpers) {
  ++loops_opened_;
  if (helpers == 0) return;
  Lock lock(mutex_, std::defer_lock);
  lock_soon(lock);
  wake(lock, std::min(helpers, missing_threads()));
}

// A thread that is awake but not computing looks for work before it sleeps.
std::size_t ComputePool::missing_threads() const {
  const auto wanted = std::min<std::size_t>((demand_ + kOneThread - 1) / kOneThread, threads_);
  const std::size_t coming = workers_.size() - asleep_ + (threads_ - silent_bells_.size());
  return wanted - std::min(wanted, coming);
}

void ComputePool::wake_for_jobs(Lock& lock) {
  const std::size_t on_their_way = workers_.size() - asleep_ - computing_ + (threads_ - silent_bells_.size());
  wake(lock, std::min(jobs_.size() - std::min(jobs_.size(), on_their_way), missing_threads()));
}

// Unlocks first, or the first thing that they would do is wait for the mutex.
void ComputePool::wake(Lock& lock, std::size_t count) {
  const std::vector<std::uint32_t> bells(silent_bells_.end() - static_cast<std::ptrdiff_t>(count),
                                         silent_bells_.end());
  silent_bells_.resize(silent_bells_.size() - count);
  lock.unlock();
  for (const std::uint32_t bell : bells) room_.ring(bell);
}

}  // namespace myelin::posix
