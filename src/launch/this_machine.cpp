#include "launch/this_machine.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>

#include "launch/cgroup_limits.h"

namespace myelin {

Nanos monotonic_now() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

unsigned usable_cores() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  return static_cast<unsigned>(std::clamp<double>(cgroup_limits().cores, 1, CPU_COUNT(&allowed)));
}

unsigned default_threads(unsigned nodes) { return std::max(2U, usable_cores() / nodes) - 1; }

double memory_limit() {
  const double physical = static_cast<double>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  return std::min(physical, cgroup_limits().bytes);
}

}  // namespace myelin
