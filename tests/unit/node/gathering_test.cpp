#include "node/gathering.h"

#include "control/health/time_outs.h"
#include "unit/control/mirrors.h"

namespace myelin {
namespace {

class GatheringTest : public ::testing::Test, protected testing::Mirrors {
 protected:
  msg::Reports round(const std::vector<NodeId>& nodes) {
    run_for(kReportGap, [] {});
    for (const NodeId node : nodes) gathering.add(report(node));
    msg::Reports reports;
    gathering.move_to(reports);
    return reports;
  }

  Gathering gathering{context};
};

TEST_F(GatheringTest, ANodeGoesUnpairedSoonAfterItsMirrorFallsSilent) {
  EXPECT_EQ(round({1}).reports.size(), 1);
  EXPECT_EQ(round({2}).pairs.size(), 1);
  EXPECT_EQ(round({1}).pairs.size(), 1);
  const msg::Reports alone = round({1});
  EXPECT_TRUE(alone.pairs.empty());
  EXPECT_EQ(alone.reports.at(0).copies.at(0).blocks.size(), 2);
  EXPECT_TRUE(round({}).reports.empty());
}

TEST_F(GatheringTest, QuietPairsTakeTurnsButOneWithNewsNeverWaits) {
  for (const std::size_t turn : {0, 1, 0, 1}) {
    const msg::Reports reports = round({1, 2, 3, 4});
    EXPECT_EQ(reports.pairs.at(turn).reports.size(), 2);
    EXPECT_TRUE(reports.pairs.at(1 - turn).reports.empty());
  }
  context.progress.end = 64;
  for (const msg::Pair& pair : round({1, 2, 3, 4}).pairs) EXPECT_EQ(pair.reports.size(), 2);
}

}  // namespace
}  // namespace myelin
