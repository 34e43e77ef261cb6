#include "base/whole_numbers.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "base/codec.h"

namespace myelin {
namespace {

struct Row {
  PackedFloats values;
  MYELIN_FIELDS(values)
};

std::vector<float> drawn(std::size_t count, int greatest) {
  std::mt19937 random(count);
  std::vector<float> values(count);
  for (float& value : values) value = static_cast<float>(std::uniform_int_distribution(0, greatest)(random));
  return values;
}

void expect_same_bits_back(const std::vector<float>& values) {
  EXPECT_TRUE(
      std::ranges::equal(bytes_of(decode<Row>(encode(Row{values})).values.unpacked()), bytes_of(values)));
}

TEST(WholeNumbers, ComeBackInTheirOrder) {
  for (const std::size_t count : {0, 1, 63, 64, 65, 1000}) {
    for (int bits = 0; bits <= 24; ++bits) expect_same_bits_back(drawn(count, (1 << bits) - 1));
  }
  std::vector<float> extremes(64);
  for (std::size_t index = 0; index < extremes.size(); index += 2) extremes[index] = 1 << 24;
  EXPECT_FALSE(pack_whole_numbers(extremes).empty());
  expect_same_bits_back(extremes);
}

TEST(WholeNumbers, OneOtherValueKeepsThePlainForm) {
  for (const float other : {-0.0F, -1.0F, 0.5F, 1e-42F, 0x1p25F, INFINITY, NAN}) {
    std::vector<float> values = drawn(100, 255);
    values.back() = other;
    EXPECT_EQ(encode(Row{values}), encode(std::tuple(values)));
  }
}

TEST(WholeNumbers, ACamerasEventsTakeLessThanThreeBytesAndHalfThatWhenSorted) {
  std::vector<float> events = drawn(1000, 640 * 480);
  EXPECT_LT(pack_whole_numbers(events).size(), 2600);
  std::ranges::sort(events);
  EXPECT_LT(pack_whole_numbers(events).size(), 1600);
}

TEST(WholeNumbers, RefuseBytesThatDoNotFitTheCount) {
  Bytes packed = pack_whole_numbers(drawn(100, 255));
  std::vector<float> values;
  for (const std::size_t count : {std::size_t{96}, std::size_t{129}, SIZE_MAX}) {
    EXPECT_THROW(unpack_whole_numbers(packed, count, values), DecodeError);
    EXPECT_THROW(PackedFloats::whole(packed, count), DecodeError);
  }
  EXPECT_THROW(unpack_whole_numbers(ByteView(packed).first(packed.size() - 1), 100, values), DecodeError);
  packed[1] |= 1U;  // a first distance below zero
  EXPECT_THROW(unpack_whole_numbers(packed, 100, values), DecodeError);
  packed[0] = 40;
  EXPECT_THROW(unpack_whole_numbers(packed, 100, values), DecodeError);
}

}  // namespace
}  // namespace myelin
