#pragma once

#include <deque>

#include "base/mailbox.h"
#include "platform/posix/compute_cores.h"
#include "platform/posix/thread.h"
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
  bool are_pinned() const { return cores_.are_pinned(); }
  void offer_core(unsigned thread) { cores_.offer_core(thread, monotonic_now()); }
  // Waits for the tasks under way.
  void stop();

 private:
  struct Member {
    Mailbox<std::unique_ptr<TickWorker>> workers;
    std::thread thread;
  };

  void serve(unsigned id);
  // Says whether it was woken meanwhile.
  bool spin(std::uint32_t rings_seen) const;
  void sleep(std::uint32_t rings_seen);

  std::deque<Member> members_;
  ComputeCores cores_;
  std::atomic<bool> stopping_ = false;
  alignas(64) std::atomic<std::uint32_t> rings_ = 0;
  std::atomic<unsigned> sleepers_ = 0;
};

}  // namespace myelin::posix
