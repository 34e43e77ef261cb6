#include "cli/split_report.h"

#include <gmock/gmock.h>

namespace myelin {
namespace {

using testing::EndsWith;

TEST(SplitReport, NamesTheObstacleAndItsCures) {
  const Model model{.modules = {{"cortex"}, {"striatum"}, {"pinned", {}, {"n1"}}}};
  EXPECT_EQ(describe({0, 4, 2.5, 0.65}, model, 1.6),
            "cortex takes 2.50 ms a tick whole, and 0.65 in 4 parts");
  EXPECT_EQ(
      describe({1, 1, 1.12, 1.12, Verdict::Limit::kLoop, 1, 1.14, 9}, model, 1.6),
      "striatum takes 1.12 ms a tick whole: a hop of the loop between its parts has 1 ms and needs 1.14. "
      "It would keep time with 1 ms more in its shortest inner delays, or a round trip of 1.3 ms, or "
      "machines of 9 threads");
  // No network would be quick enough.
  EXPECT_THAT(describe({1, 5, 9, 2.5, Verdict::Limit::kLoop, 1, 2.5}, model, 1.6),
              EndsWith("with 2 ms more in its shortest inner delays"));
  EXPECT_THAT(describe({2, 1, 3, 3, Verdict::Limit::kMachines}, model, 1.6), EndsWith("with no pins"));
}

}  // namespace
}  // namespace myelin
