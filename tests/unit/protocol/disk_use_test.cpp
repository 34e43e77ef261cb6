#include "protocol/disk_use.h"

#include <gtest/gtest.h>

namespace myelin {
namespace {

TEST(DiskUse, NodesOfOneHostFillOneDisk) {
  const std::vector<NodeSpec> nodes{
      {.host = "a"}, {.host = "b"}, {.host = "b"}, {.host = "c"}, {.host = "d"}};
  const std::vector<DiskUse> uses{{1e9, 150}, {1e9, 100}, {1e9, 100}, {-1, 900}, {0, 0}};
  const DiskForecast first = first_to_fill(nodes, uses).value_or(DiskForecast());
  EXPECT_EQ(first.node, 1);
  EXPECT_EQ(describe(first, "it"),
            "it is full in 83 minutes of ticks: it has 1000 MB free, and takes 200 kB a second");
  EXPECT_FALSE(first_to_fill(std::span(nodes).subspan(3), std::span(uses).subspan(3)));
}

}  // namespace
}  // namespace myelin
