#include "platform/posix/compute_threads.h"

#include <immintrin.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <utility>

namespace myelin::posix {
namespace {

constexpr unsigned kWakingCountBits = 16;

std::uint64_t waking_at(Nanos time) {
  return (static_cast<std::uint64_t>(time / kMicrosecond) << kWakingCountBits) - 1;
}

// Of all of a node's idle threads together. That takes about 0.3% of a core.
constexpr Nanos kProbeGap = 4 * kMillisecond;

// The share of moments at which a thread finds its core taken is the share of time that it would lose. A
// sound machine is never as late as a time slice, which is what a taken core is waited for.
Nanos missed_in(Nanos time, Nanos lateness) {
  constexpr Nanos kSound = 250 * kMicrosecond;
  constexpr Nanos kTaken = 650 * kMicrosecond;
  return std::min(time, kSecond) * (std::clamp(lateness, kSound, kTaken) - kSound) / (kTaken - kSound);
}

}  // namespace

ComputeThreads::ComputeThreads(unsigned threads, const std::vector<unsigned>& cores)
    : members_(threads), pinned_(!cores.empty()) {
  for (unsigned id = 0; id < threads; ++id) {
    members_[id].thread = start_thread("compute-" + std::to_string(id), [this, id, cores] {
      if (!cores.empty() && pin_to(cores[id])) ++held_to_cores_;
      serve(members_[id]);
    });
    ::pthread_getcpuclockid(members_[id].thread.native_handle(), &members_[id].clock);
  }
}

void ComputeThreads::work_for(TickActor* actor) {
  for (unsigned id = 0; Member & member : members_)
    member.workers.leave(actor != nullptr ? actor->make_worker(id++) : nullptr);
  wake(members_.size());
}

void ComputeThreads::stop() {
  if (stopping_.exchange(true)) return;
  wake(members_.size());
  for (Member& member : members_) member.thread.join();
}

void ComputeThreads::serve(Member& self) {
  std::unique_ptr<TickWorker> worker;
  self.awake = -monotonic_now();
  for (std::uint32_t seen = rings_; !stopping_; seen = rings_) {
    for (std::unique_ptr<TickWorker>& next : self.workers.take()) worker = std::move(next);
    if (worker && worker->take()) {
      worker->work();
      worker->finish();
      self.has_worked = true;
    } else if (!worker || !worker->expects_task() || !spin(seen)) {
      sleep(self, seen, worker ? worker->alarm() : kNever);
    }
  }
}

// Not std::atomic::wait, which cannot wake several threads in one call.
void ComputeThreads::wake(unsigned threads) {
  ++rings_;
  if (sleepers_ == 0) return;
  const std::uint64_t call = waking_at(monotonic_now());
  const std::int64_t woken = ::syscall(SYS_futex, &rings_, FUTEX_WAKE_PRIVATE, threads);
  if (woken > 0) waking_ -= woken * call;
}

// A thread with a packet would otherwise wait for the kernel's next timer tick, up to 4 ms, and then get the
// core in the middle of a task. See journal/preempted-tasks.md.
void ComputeThreads::offer_core(unsigned thread) {
  if (!pinned_) return;
  YieldBudget& yields = members_[thread].yields;
  const Nanos now = monotonic_now();
  if (!yields.allows(now)) return;
  std::this_thread::yield();
  yields.spend(now, monotonic_now());
}

void ComputeThreads::probe_while_idle() {
  probes_until_ = monotonic_now() + kIdleProbesLast;
  wake(members_.size());
}

bool ComputeThreads::spin(std::uint32_t rings_seen) const {
  constexpr std::chrono::microseconds kLongest{200};
  const auto until = std::chrono::steady_clock::now() + kLongest;
  while (rings_ == rings_seen && std::chrono::steady_clock::now() < until) _mm_pause();
  return rings_ != rings_seen;
}

bool ComputeThreads::sets_alarm(Nanos time, Nanos now) {
  Nanos other = alarm_;
  return time != kNever && other <= now && alarm_.compare_exchange_strong(other, time);
}

void ComputeThreads::sleep(Member& self, std::uint32_t rings_seen, Nanos alarm) {
  const Nanos began = monotonic_now();
  self.awake += began;
  // A thread that has tasks tells of itself, and is spared the timer.
  const bool has_alarm = sets_alarm(alarm, began);
  const bool probes = !std::exchange(self.has_worked, false) && began < probes_until_ && !has_alarm;
  const Nanos gap = has_alarm ? std::clamp<Nanos>(alarm - began, 0, kSecond / 10)
                              : kProbeGap * std::min<Nanos>(std::ssize(members_), kSecond / 10 / kProbeGap);
  const timespec limit{0, gap};
  ++sleepers_;
  const bool slept = ::syscall(SYS_futex, &rings_, FUTEX_WAIT_PRIVATE, rings_seen,
                               probes || has_alarm ? &limit : nullptr) == 0;
  const bool timed_out = !slept && errno == ETIMEDOUT;
  --sleepers_;
  const Nanos now = monotonic_now();
  self.awake -= now;
  if (timed_out && probes) self.missed += missed_in(now - began, now - began - gap);
  if (has_alarm) alarm_.compare_exchange_strong(alarm, 0);
  if (!slept) return;
  waking_ += waking_at(now);
  ++self.wakings;
}

void ComputeThreads::add_times(MachineTimes& times) const {
  for (const Member& member : members_) {
    times.ran += read_clock(member.clock);
    const Nanos awake = member.awake;
    times.awake += awake < 0 ? awake + monotonic_now() : awake;
    times.wakings += member.wakings;
    times.missed += member.missed;
  }
  // Those that have been called and do not run yet count as waking now.
  const std::uint64_t sum = waking_;
  const std::uint64_t settled = sum + static_cast<std::int16_t>(sum) * waking_at(monotonic_now());
  times.waking = static_cast<std::int64_t>(settled) / (1 << kWakingCountBits) * kMicrosecond;
  times.pinned = pinned();
}

}  // namespace myelin::posix
