#include "node/skipping.h"

#include <gtest/gtest.h>

namespace myelin {
namespace {

// The run loses 3 ms in each of the ticks from 40 to 150, though no module's own ticks take long.
Tail tail_with_burst(Tick end) {
  Tail tail = Tail::at_first_tick(0, 0);
  while (tail.end() < end) {
    Block block{.from = tail.end()};
    for (Tick tick = block.from; tick < block.to(); ++tick)
      block.lateness_us.push_back(3000 * (std::clamp<Tick>(tick, 40, 150) - 40));
    tail.extend(std::make_shared<Block>(block));
  }
  return tail;
}

TEST(Skipping, ABurstIsOverInTheBlockInWhichTheRunStopsLosingTime) {
  EXPECT_EQ(end_of_burst(tail_with_burst(128), 44), std::nullopt);
  EXPECT_EQ(end_of_burst(tail_with_burst(160), 44), 159);
  EXPECT_EQ(end_of_burst(tail_with_burst(320), 44), 159);
}

TEST(Skipping, ItsLastFewTicksAreNotWorthACheckpoint) {
  EXPECT_EQ(end_of_burst(tail_with_burst(320), 152), std::nullopt);
}

}  // namespace
}  // namespace myelin
