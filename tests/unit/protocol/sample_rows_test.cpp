#include "protocol/sample_rows.h"

#include <gtest/gtest.h>

#include <numeric>

namespace myelin {
namespace {

constexpr std::uint32_t kChannels = 100;

std::vector<float> ramp(float first) {
  std::vector<float> values(kChannels);
  std::iota(values.begin(), values.end(), first);
  return values;
}

Raster ticks_of(const std::vector<std::vector<float>>& samples, std::uint32_t numerics = 4) {
  Raster ticks(7);
  for (const std::vector<float>& sample : samples) {
    add_sample(ticks, sample, numerics);
    ticks.close_tick();
  }
  return ticks;
}

TEST(SampleRows, ShortAndPlainOnesComeBackFromOneFrame) {
  const std::vector<std::vector<float>> samples{ramp(0), {}, ramp(0.5F), ramp(900)};
  for (const std::uint32_t channels : {0U, kChannels}) {
    Raster decoded;
    decode_samples(encode_samples(ticks_of(samples), channels), 7, 11, channels, decoded);
    EXPECT_LT(decoded.at(7).size(), kChannels / 4);
    std::vector<float> values{1};
    for (Tick tick = 7; const std::vector<float>& sample : samples) {
      unpack_sample(decoded.at(tick++), values);
      EXPECT_EQ(values, sample);
    }
  }
}

TEST(SampleRows, ARunOfAnEarlierReleaseKeepsItsBytes) {
  Raster plain(7);
  plain.add_floats(ramp(0));
  plain.close_tick();
  EXPECT_EQ(encode_samples(ticks_of({ramp(0)}, 3), kChannels), encode_values(plain));
  EXPECT_EQ(encode_samples(ticks_of({ramp(0)}, 3), 0), encode_lists(plain));
}

TEST(SampleRows, RefuseAShortOneOfAnotherWidthOrLength) {
  const Raster ticks = ticks_of({ramp(0)});
  Raster decoded;
  EXPECT_THROW(decode_samples(encode_samples(ticks, kChannels), 7, 8, kChannels + 1, decoded), DecodeError);
  for (std::size_t words = 1; words < ticks.at(7).size(); ++words) {
    Raster cut(7);
    cut.push(ticks.at(7).first(words));
    EXPECT_THROW(decode_samples(encode_lists(cut), 7, 8, 0, decoded), DecodeError);
  }
}

}  // namespace
}  // namespace myelin
