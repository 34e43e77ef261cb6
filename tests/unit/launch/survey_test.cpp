#include "launch/survey.h"

#include <gmock/gmock.h>

#include <cmath>

namespace myelin {
namespace {

TEST(Survey, GivesSpeedsRelativeToTheMedianAndKeepsTheFilesThreads) {
  std::vector<NodeSpec> nodes(7, {.threads = 0});
  nodes[0].threads = 2;
  std::vector<Presence> roll;
  for (const float speed : {1000.F, 640.F, 1.F, 1e9F, 1440.F, 0.F, NAN})
    roll.push_back({.threads = 7, .speed = speed});
  take_survey(roll, nodes);
  const std::vector<float> expected = {1, 0.8, kLeastSpeed, kMostSpeed, 1.2, 1, 1};
  for (NodeId node = 0; node < nodes.size(); ++node) {
    EXPECT_FLOAT_EQ(nodes[node].speed, expected[node]) << node;
    EXPECT_EQ(nodes[node].threads, node == 0 ? 2 : 7);
  }
}

}  // namespace
}  // namespace myelin
