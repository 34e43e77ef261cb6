#include "launch/survey.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>

#include "node/surveyor.h"

namespace myelin {
namespace {

TEST(Survey, GivesSpeedsRelativeToTheMedianAndKeepsTheFilesThreads) {
  std::vector<NodeSpec> nodes(7, {.threads = 0});
  nodes[0].threads = 2;
  std::vector<Presence> roll;
  for (const float speed : {1000.F, 640.F, 1.F, 1e9F, 1440.F, 0.F, NAN})
    roll.push_back({.threads = 7, .survey = NodeSurvey{{speed}}});
  take_survey(roll, nodes);
  const std::vector<float> expected = {1, 0.8, kLeastSpeed, kMostSpeed, 1.2, 1, 1};
  for (NodeId node = 0; node < nodes.size(); ++node) {
    EXPECT_FLOAT_EQ(nodes[node].speed, expected[node]) << node;
    EXPECT_EQ(nodes[node].threads, node == 0 ? 2 : 7);
  }
}

// `between` gives a pair's round trip in ms, or 0 if they hear nothing of each other.
std::vector<NodeSpec> surveyed(const std::vector<std::string>& zones, const auto& between) {
  std::vector<NodeSpec> nodes;
  std::vector<Presence> roll(zones.size(), {.survey = NodeSurvey{}});
  for (NodeId node = 0; node < zones.size(); ++node) {
    nodes.push_back({.name = fmt::format("n{}", node), .zone = zones[node], .machine = node});
    for (const Peer peer : surveyed_peers(node, zones.size())) {
      const auto time = static_cast<Nanos>(between(node, peer) * kMillisecond);
      if (time > 0) roll[node].survey->peers.push_back({fmt::format("n{}", peer), time, 2 * time});
    }
  }
  take_survey(roll, nodes);
  return nodes;
}

TEST(Survey, SplitsEachRoundTripBetweenItsEnds) {
  const auto own = [](NodeId node) { return 1.5 + node * 7 % 11 * 0.5; };
  for (const std::size_t count : {3, 4, 7, 40, 200}) {
    const auto nodes = surveyed(std::vector<std::string>(count),
                                [&](NodeId one, NodeId other) { return (own(one) + own(other)) / 2; });
    for (NodeId node = 0; node < count; ++node) {
      EXPECT_NEAR(nodes[node].conditions.round_trip_ms, own(node), 0.15) << node << " of " << count;
      EXPECT_NEAR(nodes[node].conditions.tail_ms, 2 * own(node), 0.3) << node << " of " << count;
    }
  }
}

TEST(Survey, BlamesNoNodeForTheWayBetweenZonesOrForOneBadPair) {
  std::vector<std::string> zones(12, "east");
  zones.resize(24, "west");
  const auto between = [&](NodeId one, NodeId other) {
    return zones[one] != zones[other] || one + other == 11 ? 30.0 : 2.0;
  };
  for (const NodeSpec& node : surveyed(zones, between))
    EXPECT_NEAR(node.conditions.round_trip_ms, 2, 0.1) << node.name;
}

TEST(Survey, LeavesANodeThatNobodyHearsUnmeasured) {
  const auto between = [](NodeId one, NodeId other) { return one == 2 || other == 2 ? 0.0 : 2.0; };
  for (const NodeSpec& node : surveyed(std::vector<std::string>(6), between))
    EXPECT_EQ(node.conditions.measured(), node.name != "n2");
}

}  // namespace
}  // namespace myelin
