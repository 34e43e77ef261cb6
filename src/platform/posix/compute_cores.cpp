#include "platform/posix/compute_cores.h"

#include <algorithm>
#include <array>
#include <ctime>
#include <thread>

#include "platform/posix/thread.h"

namespace myelin::posix {
namespace {

// A task that has run for this long is looked at, and again as often.
constexpr Nanos kLookGap = 200 * kMicrosecond;
constexpr Nanos kYieldGap = 80 * kMicrosecond;
// A busy program keeps a core that it is offered for milliseconds. So a thread offers only a part of its
// time, one in this many, and can run that far ahead of it.
constexpr int kYieldPrice = 5;
constexpr Nanos kYieldCredit = 50 * kMillisecond;

void move_to(pthread_t thread, int core) {
  cpu_set_t one{};
  CPU_SET(core, &one);
  ::pthread_setaffinity_np(thread, sizeof one, &one);
}

// The clock of a thread that is on a core counts nanoseconds.
bool stands_still(clockid_t clock) {
  std::array<timespec, 2> times{};
  for (timespec& time : times) ::clock_gettime(clock, &time);
  return times[0].tv_nsec == times[1].tv_nsec;
}

}  // namespace

ComputeCores::ComputeCores(std::size_t threads, std::vector<unsigned> cores)
    : threads_(threads), first_cores_(std::move(cores)) {
  ::sched_getaffinity(0, sizeof allowed_, &allowed_);
}

void ComputeCores::enter(unsigned thread) {
  Thread& self = threads_[thread];
  self.handle = ::pthread_self();
  ::pthread_getcpuclockid(self.handle, &self.clock);
  const int core = are_pinned() ? static_cast<int>(first_cores_[thread]) : 0;
  if (are_pinned()) move_to(self.handle, core);
  self.core = core;
}

void ComputeCores::leave(unsigned thread) {
  while (threads_[thread].core.exchange(kNoCore) == kNoCore) std::this_thread::yield();
}

void ComputeCores::begin_task(unsigned thread, Nanos now) {
  threads_[thread].look_at.store(now + kLookGap, std::memory_order_release);
}

void ComputeCores::end_task(unsigned thread) {
  threads_[thread].look_at.store(kNever, std::memory_order_release);
}

void ComputeCores::offer_core(unsigned thread, Nanos now) {
  Thread& self = threads_[thread];
  if (relieve_another(self, now) || now < self.next_yield) return;
  std::this_thread::yield();
  self.yields_repaid_at = std::max(self.yields_repaid_at, now) + kYieldPrice * (monotonic_now() - now);
  self.next_yield = std::max(now + kYieldGap, self.yields_repaid_at - kYieldCredit);
}

bool ComputeCores::relieve_another(Thread& self, Nanos now) {
  for (Thread& other : threads_) {
    Nanos due = other.look_at;
    if (now < due || !other.look_at.compare_exchange_strong(due, now + kLookGap)) continue;
    const int theirs = other.core.exchange(kNoCore);
    if (theirs == kNoCore) continue;
    // In a sandbox all such clocks may be coarse.
    const bool is_preempted = stands_still(other.clock) && !stands_still(self.clock);
    if (is_preempted && !are_pinned()) {
      move_to(other.handle, static_cast<int>(present_core()));
      ::pthread_setaffinity_np(other.handle, sizeof allowed_, &allowed_);
      other.core = theirs;
      std::this_thread::yield();
      return true;
    }
    const int own = is_preempted ? self.core.exchange(kNoCore) : kNoCore;
    if (own == kNoCore) {
      other.core = theirs;
      continue;
    }
    move_to(other.handle, own);
    other.core = own;
    move_to(self.handle, theirs);
    self.core = theirs;
    return true;
  }
  return false;
}

}  // namespace myelin::posix
