#include "platform/posix/compute_pool.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace myelin::posix {
namespace {

constexpr Nanos kWorkWorthAWake = 100 * kMicrosecond;
// Small jobs are announced together, unless that would keep the first waiting for longer than this.
constexpr Nanos kLongestUnannounced = 300 * kMicrosecond;
// The threads of a loop end up to one index apart. This outlasts a usual one, so that the early threads are
// still awake for the next loop, and the owner when the last index ends.
constexpr std::chrono::microseconds kSpinForNextLoop{120};

}  // namespace

ComputePool::ComputePool(std::size_t threads, Complete complete, std::function<void()> announce,
                         Priority priority)
    : complete_(std::move(complete)), announce_(std::move(announce)) {
  for (std::size_t id = 0; id < threads; ++id) workers_.emplace_back(*this, id, threads);
  const bool low = priority == Priority::kLow;
  for (Worker& worker : workers_) {
    worker.thread =
        start_thread((low ? "aside-" : "compute-") + std::to_string(worker.id), [this, &worker, low] {
          if (low) give_way();
          serve(worker);
        });
  }
}

ComputePool::~ComputePool() {
  Lock lock(mutex_);
  stopping_ = true;
  wake(std::move(lock), workers_.size(), false);
  for (Worker& worker : workers_) worker.thread.join();
}

void ComputePool::submit(std::int64_t rank, std::function<void(Parallel&)> work, std::function<void()> done) {
  Lock lock(mutex_);
  jobs_.emplace(rank, Job{std::move(work), std::move(done)});
  ++waiting_jobs_;
  wake_for_jobs(std::move(lock));
}

void ComputePool::Worker::for_each(std::size_t count, const std::function<void(std::size_t)>& body) {
  if (count <= 1 || pool.workers_.size() == 1 || loop.active()) {
    Serial().for_each(count, body);
    return;
  }
  loop.open(count, body);
  pool.announce_loop(count - 1);
  loop.finish(id, kSpinForNextLoop);
}

void ComputePool::serve(Worker& self) {
  std::chrono::nanoseconds patience{};
  while (!stopping_) {
    if (waiting_jobs_ > 0) run_jobs(self);
    const std::uint64_t loops_seen = loops_opened_;
    patience = std::max(patience, help_others(self));
    const auto news = [&] { return waiting_jobs_ > 0 || loops_opened_ != loops_seen; };
    if (spin_until(news, std::exchange(patience, {}))) continue;
    if (sleep(self, loops_seen)) patience = kShortSpin;
  }
}

void ComputePool::run_jobs(Worker& self) {
  Nanos unannounced = 0;
  Lock lock(mutex_);
  while (!jobs_.empty() && !stopping_) {
    Job job = std::move(jobs_.extract(jobs_.begin()).mapped());
    --waiting_jobs_;
    ++running_;
    wake_for_jobs(std::move(lock));

    const auto start = std::chrono::steady_clock::now();
    std::exchange(job.work, nullptr)(self);
    const Nanos took = std::chrono::nanoseconds(std::chrono::steady_clock::now() - start).count();
    complete_(std::move(job.done));
    unannounced += took;

    lock = Lock(mutex_);
    --running_;
    typical_job_ += (std::min(took, kMillisecond) - typical_job_) / 8;
    const bool more_soon = !jobs_.empty() && unannounced + typical_job_ < kLongestUnannounced;
    if (more_soon) continue;
    unannounced = 0;
    lock.unlock();
    announce_();
    lock.lock();
  }
}

// Returns how long it is worth waiting for another loop.
std::chrono::nanoseconds ComputePool::help_others(const Worker& self) {
  std::chrono::nanoseconds patience{};
  for (std::size_t offset = 1; offset < workers_.size(); ++offset) {
    Worker& other = workers_[(self.id + offset) % workers_.size()];
    if (!other.loop.help(self.id, waiting_jobs_)) continue;
    const bool more = other.more_loops.load(std::memory_order_relaxed);
    patience = std::max<std::chrono::nanoseconds>(patience, more ? kSpinForNextLoop : kShortSpin);
  }
  return patience;
}

// Returns at once if there is news. True if the news is a loop.
bool ComputePool::sleep(Worker& self, std::uint64_t loops_seen) {
  Lock lock(mutex_);
  if (stopping_ || !jobs_.empty()) return false;
  // announce_loop() touches the same two counters in the other order, so one side always sees the other.
  ++sleeping_;
  if (loops_opened_ != loops_seen) {
    --sleeping_;
    return true;
  }
  sleepers_.push_back(&self);
  self.asleep = true;
  self.alarm.wait(lock, [&] { return !self.asleep; });
  --waking_;
  return self.woken_for_loop;
}

void ComputePool::announce_loop(std::size_t helpers) {
  ++loops_opened_;
  if (sleeping_ == 0) return;
  Lock lock(mutex_);
  const std::size_t awake_and_idle = workers_.size() - running_ - sleepers_.size();
  if (helpers > awake_and_idle) wake(std::move(lock), helpers - awake_and_idle, true);
}

void ComputePool::wake_for_jobs(Lock lock) {
  const std::size_t worth = 1 + jobs_.size() * typical_job_ / kWorkWorthAWake;
  const std::size_t wanted = std::min(jobs_.size(), worth > running_ ? worth - running_ : 1);
  if (wanted > waking_) wake(std::move(lock), wanted - waking_, false);
}

void ComputePool::wake(Lock lock, std::size_t count, bool for_loop) {
  const auto first = sleepers_.end() - std::min(count, sleepers_.size());
  const std::vector<Worker*> chosen(first, sleepers_.end());
  sleepers_.erase(first, sleepers_.end());
  sleeping_ -= chosen.size();
  waking_ += chosen.size();
  for (Worker* worker : chosen) {
    worker->asleep = false;
    worker->woken_for_loop = for_loop;
  }
  lock.unlock();  // or the first thing that they would do is wait for it
  for (Worker* worker : chosen) worker->alarm.notify_one();
}

}  // namespace myelin::posix
