#pragma once

#include <filesystem>

#include "base/types.h"
#include "launch/cgroup_limits.h"

namespace myelin {

// The clock of this machine's hosts.
Nanos monotonic_now();

// That this process may use. A quota makes it a fraction.
double usable_cores(const CgroupLimits& limits = cgroup_limits());

// The compute threads for each of so many nodes on this machine, leaving each a core for its sockets.
unsigned default_threads(unsigned nodes);

// The bytes of memory that this process and its children may use.
double memory_limit();

// On the disk of a folder, which need not exist yet. 0 if that is not known.
double free_space_at(const std::filesystem::path& folder);

}  // namespace myelin
