#include "platform/posix/thread.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "platform/posix/arenas.h"

namespace myelin::posix {

std::thread start_thread(std::string name, std::function<void()> body) {
  return std::thread([name = std::move(name), body = std::move(body)] {
    ::pthread_setname_np(::pthread_self(), name.c_str());
    const ArenaHandle arena;
    try {
      body();
    } catch (const std::exception& error) {
      spdlog::critical("{}: {}", name, error.what());
      spdlog::default_logger()->flush();
      std::_Exit(1);  // other threads are still using what exit() would destroy
    }
  });
}

bool pin_to(unsigned core) {
  cpu_set_t one{};
  CPU_SET(core, &one);
  const int error = ::pthread_setaffinity_np(::pthread_self(), sizeof one, &one);
  if (error != 0)
    spdlog::warn("cannot pin a compute thread to core {}: {}", core, std::generic_category().message(error));
  return error == 0;
}

void give_way() {
  // A tenth of a usual thread's share of a busy core: enough to finish on a crowded machine.
  constexpr int kLowNiceness = 10;
  std::ignore = ::nice(kLowNiceness);  // on Linux this is the thread's own
}

void wake_promptly() {
  constexpr Nanos kShortestSlice = 100 * kMicrosecond;
  // The kernel's struct sched_attr, which glibc lacks before 2.41.
  struct {
    std::uint32_t size, policy;
    std::uint64_t flags;
    std::int32_t nice, priority;
    std::uint64_t runtime, deadline, period;
  } attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  attributes.runtime = kShortestSlice;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

unsigned present_core() { return ::sched_getcpu(); }

bool leave_cores(std::span<const unsigned> cores) {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  cpu_set_t others = allowed;
  for (const unsigned core : cores) CPU_CLR(core, &others);
  if (::sched_setaffinity(0, sizeof others, &others) != 0) return false;
  ::sched_setaffinity(0, sizeof allowed, &allowed);
  return true;
}

}  // namespace myelin::posix
