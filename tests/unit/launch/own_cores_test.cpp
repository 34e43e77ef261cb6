#include "launch/own_cores.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <set>

#include "launch/this_machine.h"
#include "unit/platform/harness.h"

namespace myelin {
namespace {

// Other nodes on this machine may have some or all of its cores.
TEST(OwnCores, NoTwoNodesGetTheSameAndOneIsLeftForTheRest) {
  EXPECT_THAT(OwnCores(usable_cores()).numbers(), testing::IsEmpty());
  std::vector<OwnCores> nodes;
  std::set<unsigned> taken;
  for (unsigned node = 0; node < usable_cores(); ++node) {
    const std::vector<unsigned>& cores = nodes.emplace_back(2).numbers();
    EXPECT_THAT(cores.size(), testing::AnyOf(0, 2));
    for (const unsigned core : cores) EXPECT_TRUE(taken.insert(core).second);
  }
  EXPECT_LT(taken.size(), usable_cores());
}

// As a node in another network namespace does, whose sockets this one cannot see.
TEST(OwnCores, AClaimOnTheSharedFolderAloneIsRespected) {
  const TemporaryFolder folder;
  const UniqueFd other(::open(folder.path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock all{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_len = CPU_SETSIZE};
  ASSERT_EQ(::fcntl(other.get(), F_OFD_SETLK, &all), 0);
  const OwnCores cores(1, folder.path.c_str());
  EXPECT_THAT(cores.numbers(), testing::IsEmpty());
  EXPECT_THAT(cores.verdict(), testing::HasSubstr("not pinned"));
}

}  // namespace
}  // namespace myelin
