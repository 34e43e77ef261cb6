#include "placement/node_choice.h"

#include <gmock/gmock.h>

namespace myelin {
namespace {

// A letter for each node's zone, and one for its state: free, silent or taken. Each has four threads.
NodeChoice choice_among(std::string_view zones, std::string_view letters, const Demand& demand) {
  std::vector<NodeSpec> nodes;
  std::vector<NodeState> states;
  for (NodeId node = 0; node < zones.size(); ++node) {
    nodes.push_back(
        {.name = "n" + std::to_string(node), .threads = 4, .zone = {zones[node]}, .machine = node});
    states.push_back(static_cast<NodeState>(std::string_view("fst").find(letters[node])));
  }
  return choose_among(nodes, states, demand);
}

TEST(ChoiceOfNodes, GrowsWithTheModel) {
  EXPECT_EQ(choice_among("aaaabbbbcccc", "ffffffffffff", {.threads = 1}).nodes.size(), 4);
  EXPECT_EQ(choice_among("aaaabbbbcccc", "ffffffffffff", {.threads = 17}).nodes.size(), 8);
}

TEST(ChoiceOfNodes, WaitsOnlyForWhatOtherRunsHave) {
  EXPECT_EQ(choice_among("abcabc", "fffffs", {.threads = 100}).lack, "");
  EXPECT_THAT(choice_among("abcabc", "ffffft", {.threads = 100}).lack, ::testing::HasSubstr("100 threads"));
  EXPECT_EQ(choice_among("abcabc", "fffttt", {.threads = 1}).lack, "");
  EXPECT_THAT(choice_among("abcabc", "fffttt", {.pinned = {4}}).lack, ::testing::HasSubstr("n4"));
}

TEST(ChoiceOfNodes, KeepsToThreeZones) {
  EXPECT_THAT(choice_among("abcabc", "fftfft", {}).lack, ::testing::HasSubstr("another zone"));
  EXPECT_THAT(choice_among("aaaaabbbbbc", "ffffffffffs", {}).nodes, ::testing::Contains(10));
}

}  // namespace
}  // namespace myelin
