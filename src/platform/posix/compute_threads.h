#pragma once

#include <deque>

#include "base/mailbox.h"
#include "platform/machine_times.h"
#include "platform/posix/thread.h"
#include "platform/posix/yield_budget.h"
#include "platform/tick_host.h"

namespace myelin::posix {

// The threads that compute ticks. They sleep when they find no task and expect none: even a short spin after
// every task added to a run's cores, and gained nothing.
class ComputeThreads {
 public:
  // `cores` has one for each thread to be pinned to, or none.
  ComputeThreads(unsigned threads, const std::vector<unsigned>& cores);
  ~ComputeThreads() { stop(); }

  // Each thread changes over once its task has ended. The actor may be null.
  void work_for(TickActor* actor);
  void wake(unsigned threads);
  void offer_core(unsigned thread);
  void probe_while_idle();
  // Waits for the tasks under way.
  void stop();
  // These two are for any thread.
  std::uint32_t pinned() const { return held_to_cores_; }
  void add_times(MachineTimes& times) const;

 private:
  struct Member {
    Mailbox<std::unique_ptr<TickWorker>> workers;
    std::thread thread;
    clockid_t clock{};  // of its processor time
    alignas(64) YieldBudget yields;
    // While it sleeps, the time that it has been awake. Otherwise that less the present, which is negative.
    std::atomic<Nanos> awake = 0;
    std::atomic<std::int64_t> wakings = 0;
    std::atomic<Nanos> missed = 0;
    bool has_worked = false;  // since it last woke
  };

  void serve(Member& self);
  // Says whether it was woken meanwhile.
  bool spin(std::uint32_t rings_seen) const;
  // False if another thread has one.
  bool sets_alarm(Nanos time, Nanos now);
  void sleep(Member& self, std::uint32_t rings_seen, Nanos alarm);

  std::deque<Member> members_;
  const bool pinned_;
  std::atomic<std::uint32_t> held_to_cores_ = 0;
  std::atomic<bool> stopping_ = false;
  std::atomic<Nanos> probes_until_ = 0;
  alignas(64) std::atomic<std::uint32_t> rings_ = 0;
  std::atomic<unsigned> sleepers_ = 0;
  std::atomic<Nanos> alarm_ = 0;  // that was set last
  // A call cannot know whom it wakes, but the sum of the delays is that of the wakings' times less that of
  // the calls'. It shares a word with their numbers' difference, so that both are read at once.
  std::atomic<std::uint64_t> waking_ = 0;
};

}  // namespace myelin::posix
