#include "launch/own_cores.h"

#include <gmock/gmock.h>

#include <set>

#include "launch/this_machine.h"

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

}  // namespace
}  // namespace myelin
