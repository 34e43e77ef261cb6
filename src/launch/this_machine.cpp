#include "launch/this_machine.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>

namespace myelin {

Nanos monotonic_now() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

double usable_cores(const CgroupLimits& limits) {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  return std::min<double>(limits.cores, CPU_COUNT(&allowed));
}

unsigned default_threads(unsigned nodes) {
  return std::max(2U, static_cast<unsigned>(usable_cores()) / nodes) - 1;
}

double memory_limit() {
  const double physical = static_cast<double>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  return std::min(physical, cgroup_limits().bytes);
}

double free_space_at(const std::filesystem::path& folder) {
  std::error_code missing;
  for (std::filesystem::path path = std::filesystem::absolute(folder);; path = path.parent_path()) {
    const std::filesystem::space_info space = std::filesystem::space(path, missing);
    if (!missing) return static_cast<double>(space.available);
    if (!path.has_relative_path()) return 0;
  }
}

}  // namespace myelin
