#include "control/health/time_outs.h"
#include "node/reporter.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

class ReportFlowTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  ReportFlowTest() {
    context.progress = {.phase = Phase::kRunning, .clock = 1};
    context.start_clock({1, 0}, context.now);
  }

  // How many of twenty reports go to member 1, which has read those that are so old.
  int reports_to_member(Nanos reads_after) {
    int reports = 0;
    for (int turn = 0; turn < 20; ++turn) {
      sent.clear();
      reporter.send({});
      for (const auto& [to, message] : sent) {
        reports += to == 1 ? 1 : 0;
        if (to == 1 && std::get<msg::Reports>(message).wants_receipt) asked.push_back(context.now);
      }
      run_for(kReportGap, [] {});
      for (; !asked.empty() && asked.front() <= context.now - reads_after; asked.pop_front())
        reporter.receive(1, msg::ReportReceipt{asked.front()});
    }
    return reports;
  }

  const TickPort port{context};
  Reporter reporter{context, port, false};
  std::deque<Nanos> asked;
};

TEST_F(ReportFlowTest, ARunThatSavesInTimeAsksForNoReceipts) {
  EXPECT_EQ(reports_to_member(10 * kSecond), 20);
  EXPECT_TRUE(asked.empty());
}

TEST_F(ReportFlowTest, AMemberThatDoesNotReadThemGetsOnlySignsOfLifeUntilItDoes) {
  run_for(2 * kSecond, [] {});
  EXPECT_EQ(reports_to_member(0), 20);
  EXPECT_EQ(reports_to_member(10 * kSecond), 3);
  EXPECT_EQ(reports_to_member(0), 19);
}

TEST_F(ReportFlowTest, ALostReceiptIsMadeUpForByTheNext) {
  run_for(2 * kSecond, [] {});
  reports_to_member(10 * kSecond);
  asked.clear();
  reports_to_member(0);
  EXPECT_EQ(reports_to_member(0), 20);
}

}  // namespace
}  // namespace myelin
