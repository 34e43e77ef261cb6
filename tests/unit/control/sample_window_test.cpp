#include "control/input_log/sample_window.h"

#include <gtest/gtest.h>

namespace myelin {
namespace {

void expect_same(const SampleWindow& window, const Raster& plain) {
  ASSERT_EQ(window.from(), plain.from());
  ASSERT_EQ(window.to(), plain.to());
  ASSERT_EQ(window.count(), plain.count());
  ASSERT_EQ(encode_lists(window.since(0)), encode_lists(plain));
}

TEST(SampleWindow, HoldsWhatOneRasterWouldAndLeavesItsCopiesAlone) {
  Raster plain(7);
  SampleWindow window(plain);
  for (std::uint32_t turn = 0; turn < 120; ++turn) {
    const SampleWindow copy = window;
    const Raster before = plain;
    const std::vector<std::uint32_t> sample(turn % 5 * 9000, turn);
    plain.push(sample);
    window.last_page().push(sample);
    if (turn % 7 == 0) {
      const Tick oldest = plain.to() - turn % 3 * 9;
      plain.drop_before(oldest);
      window.drop_before(oldest);
    }
    expect_same(window, plain);
    expect_same(copy, before);
    if (plain.to() > plain.from()) {
      EXPECT_EQ(window.since(plain.to() - 1).count(), sample.size());
    }
  }
}

TEST(SampleWindow, FallsQuietAndSpeaksAgain) {
  Raster plain(7);
  SampleWindow window(plain);
  for (std::uint32_t turn = 0; turn < 60; ++turn) {
    const std::vector<std::uint32_t> sample(turn % 20 == 5 ? 70'000 : 0, turn);
    plain.push(sample);
    sample.empty() ? window.pad_to(plain.to()) : window.last_page().push(sample);
    plain.drop_before(plain.to() - 4);
    window.drop_before(plain.to() - 4);
    expect_same(window, plain);
  }
}

}  // namespace
}  // namespace myelin
