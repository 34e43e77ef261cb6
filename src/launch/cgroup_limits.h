// What a container, Slurm or systemd lets this process use.
#pragma once

#include <filesystem>
#include <limits>

namespace myelin {

struct CgroupLimits {
  double cores = std::numeric_limits<double>::infinity();
  double bytes = std::numeric_limits<double>::infinity();
};

// The tightest limits of the process's control groups and all above them, in versions 1 and 2.
CgroupLimits cgroup_limits(const std::filesystem::path& membership = "/proc/self/cgroup",
                           const std::filesystem::path& mounts = "/sys/fs/cgroup");

}  // namespace myelin
