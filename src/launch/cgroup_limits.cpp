#include "launch/cgroup_limits.h"

#include <algorithm>
#include <fstream>

namespace myelin {
namespace {

namespace fs = std::filesystem;

// No limit is written as "max" or as -1, and a group lacks the files of other controllers.
void tighten(CgroupLimits& limits, const fs::path& group) {
  for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
    if (double bytes = 0; std::ifstream(group / name) >> bytes) limits.bytes = std::min(limits.bytes, bytes);
  }
  double quota = 0;
  double period = 0;
  const bool read = std::ifstream(group / "cpu.max") >> quota >> period ||
                    (std::ifstream(group / "cpu.cfs_quota_us") >> quota &&
                     std::ifstream(group / "cpu.cfs_period_us") >> period);
  if (read && quota > 0) limits.cores = std::min(limits.cores, quota / period);
}

}  // namespace

CgroupLimits cgroup_limits(const fs::path& membership, const fs::path& mounts) {
  CgroupLimits limits;
  std::ifstream lines(membership);
  std::string id;
  std::string controllers;  // which name their mount; none in version 2
  std::string path;
  while (std::getline(lines, id, ':') && std::getline(lines, controllers, ':') && std::getline(lines, path)) {
    // A container may have its own group mounted at the top, and nothing at the path.
    fs::path group = mounts / controllers;
    tighten(limits, group);
    for (const fs::path& part : fs::path(path).relative_path()) tighten(limits, group /= part);
  }
  return limits;
}

}  // namespace myelin
