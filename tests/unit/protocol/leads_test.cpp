#include "protocol/leads.h"

#include <gmock/gmock.h>

namespace myelin {
namespace {

using ::testing::ElementsAre;

// Each module is a unit of work, and each node has one thread.
LeadBalance balance(std::vector<double> slowness, std::vector<NodeId> leaders) {
  std::vector<double> work(leaders.size(), 1);
  return {std::move(work), std::move(slowness), std::move(leaders)};
}

TEST(LeadBalance, TheFasterTwinLeadsMore) {
  LeadBalance leads = balance({1, 3}, {0, 0, 1, 1});
  EXPECT_EQ(leads.pace(), 6);
  leads.spread(std::vector(4, std::vector<NodeId>{0, 1}));
  EXPECT_EQ(std::ranges::count(leads.leaders(), 0), 3);
  EXPECT_EQ(leads.pace(), 3);
}

TEST(LeadBalance, ANodeMakesRoomByHandingOneOfItsOwnOn) {
  LeadBalance leads = balance({1, 1, 1}, {0, 0, 0, 1, 1, 2});
  leads.spread({{0}, {0}, {0, 1}, {1}, {1, 2}, {2}});
  EXPECT_THAT(leads.leaders(), ElementsAre(0, 0, 1, 1, 2, 2));
}

TEST(LeadBalance, NothingChangesUnlessEveryOneOfTheBusiestGains) {
  LeadBalance leads = balance({1, 1, 1}, {0, 0, 1, 1});
  leads.spread({{0, 2}, {0, 2}, {1}, {1}});
  EXPECT_THAT(leads.leaders(), ElementsAre(0, 0, 1, 1));
}

}  // namespace
}  // namespace myelin
