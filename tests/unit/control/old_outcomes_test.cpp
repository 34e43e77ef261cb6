#include "control/input_log/old_outcomes.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"

namespace myelin {
namespace {

constexpr std::uint32_t kFingerprint = 7;

TEST(OldOutcomes, TellsMarkersAndEmptyTicksInAnyOrderOfMarking) {
  constexpr Tick kTicks = 300;
  std::mt19937 random(1);
  OldOutcomes old;
  std::vector<std::optional<std::uint32_t>> expected(kTicks, kNoSample);
  std::vector<Tick> empty;
  for (Tick tick = 0; tick < kTicks; ++tick) {
    if (random() % 10 != 0) {
      empty.push_back(tick);
      continue;
    }
    old.add(tick, kFingerprint);
    expected[tick].reset();
  }
  old.forget_before(kTicks);
  const std::size_t size = encode(old).size();
  std::ranges::shuffle(empty, random);
  for (const Tick marked : empty) {
    old.add(marked, kLateSample);
    expected[marked] = kLateSample;
    for (Tick tick = 0; tick < kTicks; ++tick) ASSERT_EQ(old.at(tick), expected[tick]);
  }
  EXPECT_EQ(encode(old).size(), size);
}

TEST(OldOutcomes, TakesBoundedRoomAndClaimsNothingOfWhatItHasDropped) {
  OldOutcomes old;
  for (Tick tick = 0; tick < 1'000'000; tick += 2) {
    old.add(tick, kFingerprint);
    old.forget_before(tick);
  }
  EXPECT_LT(encode(old).size(), 256 << 10);
  EXPECT_EQ(old.at(1), std::nullopt);
  EXPECT_EQ(old.at(990'001), kNoSample);
}

}  // namespace
}  // namespace myelin
