#include "launch/cgroup_limits.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cmath>
#include <fstream>
#include <map>

#include "launch/this_machine.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

CgroupLimits limits_with(const std::map<std::string, std::string>& files) {
  const fs::path root = fs::temp_directory_path() / ("cgroups-" + std::to_string(getpid()));
  for (const auto& [name, text] : files) {
    fs::create_directories((root / name).parent_path());
    std::ofstream(root / name) << text << '\n';
  }
  const CgroupLimits limits = cgroup_limits(root / "self", root);
  fs::remove_all(root);
  return limits;
}

TEST(CgroupLimits, TheTightestAncestorCounts) {
  const CgroupLimits limits = limits_with({{"self", "0::/slurm/job/step"},
                                           {"slurm/memory.max", "9000"},
                                           {"slurm/job/memory.max", "4000"},
                                           {"slurm/job/cpu.max", "250000 100000"},
                                           {"slurm/job/step/memory.max", "max"},
                                           {"slurm/job/step/cpu.max", "max 100000"},
                                           {"slurm/other/memory.max", "1"}});
  EXPECT_EQ(limits.cores, 2.5);
  EXPECT_EQ(limits.bytes, 4000);
}

TEST(CgroupLimits, VersionOneHasAMountForEachController) {
  const CgroupLimits limits = limits_with({{"self", "4:memory:/job\n2:cpu,cpuacct:/docker/abc\n0::/"},
                                           {"memory/memory.limit_in_bytes", "9223372036854771712"},
                                           {"memory/job/memory.limit_in_bytes", "7000"},
                                           {"cpu,cpuacct/cpu.cfs_quota_us", "150000"},
                                           {"cpu,cpuacct/cpu.cfs_period_us", "50000"}});
  EXPECT_EQ(limits.cores, 3);
  EXPECT_EQ(limits.bytes, 7000);
}

TEST(CgroupLimits, AShareOfACoreIsNotAWholeOne) {
  EXPECT_EQ(usable_cores(limits_with({{"self", "0::/"}, {"cpu.max", "25000 100000"}})), 0.25);
  EXPECT_GE(usable_cores({}), 1);
}

TEST(CgroupLimits, NoQuotaIsNoLimit) {
  const CgroupLimits limits =
      limits_with({{"self", "1:cpu:/"}, {"cpu/cpu.cfs_quota_us", "-1"}, {"cpu/cpu.cfs_period_us", "100000"}});
  EXPECT_TRUE(std::isinf(limits.cores) && std::isinf(limits.bytes));
}

}  // namespace
}  // namespace myelin
