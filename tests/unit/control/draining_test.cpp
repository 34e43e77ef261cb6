#include "control/repair/draining.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

// Node 3 has left. Node 2 holds module 0 in place of node 1, and has not copied its past.
class DepartureTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  static constexpr Tick kSaved = 3 * kChunkTicks;

  DepartureTest() {
    context.progress.saved = kSaved;
    context.progress.draining = {3};
    context.placement.holders[0] = {{0}, {2}, {1}};
    for (NodeId node = 0; node < 3; ++node) {
      reports[node].voting = true;
      reports[node].copies = {{{.module = 0, .durable = kSaved}}};
    }
    reports[2].copies[0].status.gap_to = 2 * kChunkTicks;
    reports[1].trouble = "cannot write: No space left on device";
  }
  msg::Departure departure() {
    FailureDetector detector(context);
    for (const auto& [node, report] : reports) detector.receive(node, report);
    return departure_of(context, detector, 3);
  }

  std::map<NodeId, msg::Report> reports;
};

TEST_F(DepartureTest, ItDoesNotWaitForChunksThatAHolderIsSpared) { EXPECT_EQ(departure().awaited, ""); }

TEST_F(DepartureTest, ItWaitsForChunksThatOnlyOneHolderHas) {
  reports[1].copies[0].status.durable = kChunkTicks;
  EXPECT_THAT(departure().awaited, ::testing::HasSubstr("lacks old ticks"));
}

}  // namespace
}  // namespace myelin
