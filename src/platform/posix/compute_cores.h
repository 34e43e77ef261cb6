// The cores of the compute threads. When two threads want the same one, the kernel changes
// between them only at its timer ticks, which may be 4 ms apart. A whole module would then wait for a task
// that is under way, or a packet for its thread. So a compute thread that has ended a task offers its core to
// others, and trades it with one that has been preempted in the middle of a task. See
// journal/preempted-tasks.md.
#pragma once

#include <pthread.h>

#include <atomic>
#include <vector>

#include "base/types.h"

namespace myelin::posix {

// Each thread calls these with its own number.
class ComputeCores {
 public:
  // `cores` has one for each thread to be pinned to, or none.
  ComputeCores(std::size_t threads, std::vector<unsigned> cores);
  bool are_pinned() const { return !first_cores_.empty(); }

  void enter(unsigned thread);
  // Before the thread ends.
  void leave(unsigned thread);
  void begin_task(unsigned thread, Nanos now);
  void end_task(unsigned thread);
  // Between tasks. The thread may be off its core for a while in this call.
  void offer_core(unsigned thread, Nanos now);

 private:
  static constexpr int kNoCore = -1;

  struct alignas(64) Thread {
    std::atomic<Nanos> look_at = kNever;
    std::atomic<int> core = kNoCore;  // whoever has taken it out may use the next two, and move the thread
    pthread_t handle{};
    clockid_t clock{};
    Nanos next_yield = 0;
    Nanos yields_repaid_at = 0;
  };

  bool relieve_another(Thread& self, Nanos now);

  std::vector<Thread> threads_;
  const std::vector<unsigned> first_cores_;
  cpu_set_t allowed_{};
};

}  // namespace myelin::posix
