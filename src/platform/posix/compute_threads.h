#pragma once

#include <deque>

#include "base/mailbox.h"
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
  // Waits for the tasks under way.
  void stop();

 private:
  struct Member {
    Mailbox<std::unique_ptr<TickWorker>> workers;
    std::thread thread;
    alignas(64) YieldBudget yields;
  };

  void serve(Member& self);
  // Says whether it was woken meanwhile.
  bool spin(std::uint32_t rings_seen) const;
  void sleep(std::uint32_t rings_seen);

  std::deque<Member> members_;
  const bool pinned_;
  std::atomic<bool> stopping_ = false;
  alignas(64) std::atomic<std::uint32_t> rings_ = 0;
  std::atomic<unsigned> sleepers_ = 0;
};

}  // namespace myelin::posix
