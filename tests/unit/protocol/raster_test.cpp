#include "protocol/raster.h"

#include <gmock/gmock.h>

#include <cmath>

#include "base/errors.h"
#include "sim/world/random.h"

namespace myelin {
namespace {

using Rows = std::vector<std::vector<std::uint32_t>>;

Raster raster_of(Tick from, const Rows& rows) {
  Raster raster(from);
  for (const auto& row : rows) raster.push(row);
  return raster;
}

Rows rows_of(const Raster& raster) {
  Rows rows;
  for (Tick tick = raster.from(); tick < raster.to(); ++tick)
    rows.emplace_back(raster.at(tick).begin(), raster.at(tick).end());
  return rows;
}

Rows random_spikes(Tick ticks, NeuronId width, double chance) {
  sim::Random random(width);
  Rows rows(ticks);
  for (auto& row : rows) {
    for (NeuronId neuron = 0; neuron < width; ++neuron) {
      if (random.chance(chance)) row.push_back(neuron);
    }
  }
  return rows;
}

Rows decoded(ByteView bytes, Tick ticks, NeuronId width) {
  Raster raster = raster_of(5, {{1, 2, 3}});
  decode_spikes(bytes, -3, ticks - 3, width, raster);
  EXPECT_EQ(raster.from(), -3);
  return rows_of(raster);
}

TEST(LinkSpikes, TakeOnlyTheBitsThatTheirRangeNeeds) {
  constexpr NeuronId kWidth = 200'000;
  for (const double chance : {0.004, 0.2, 1.0}) {
    for (const NeuronId first : {0U, 130'000U, kWidth - 2000}) {
      Rows rows = random_spikes(32, 2000, chance);
      for (auto& row : rows) {
        for (NeuronId& neuron : row) neuron += first;
      }
      const Raster spikes = raster_of(7, rows);
      const Bytes bytes = encode_link_spikes(spikes, kWidth);
      EXPECT_EQ(decoded(bytes, 32, kWidth), rows);
      EXPECT_LT(8.0 * (bytes.size() - 14) / spikes.count(), 2.1 - std::log2(chance));
      EXPECT_THROW(decoded(bytes, 32, first + 1000), DecodeError);
    }
  }
}

TEST(LinkSpikes, AreNeverLongerThanOthers) {
  for (const Rows& rows : {Rows{{}, {}}, Rows{{5}, {}}, random_spikes(2, 1000, 0.1)})
    EXPECT_EQ(encode_link_spikes(raster_of(0, rows), 1000), encode_spikes(raster_of(0, rows), 1000));
}

TEST(Raster, RefusesATickThatItDoesNotHold) {
  const Raster raster = raster_of(10, {{1}, {}});
  EXPECT_THROW(raster.at(9), std::logic_error);
  EXPECT_THROW(raster.at(12), std::logic_error);
}

TEST(Raster, KeepsItsTicksWhileItSlides) {
  Raster raster;
  for (std::uint32_t tick = 0; tick < 100; ++tick) {
    raster.push(std::vector(tick % 3, tick));
    raster.drop_before(Tick{tick} - 2);
    if (tick < 2) continue;
    ASSERT_EQ(raster.count(), 3);
    ASSERT_EQ(rows_of(raster), (Rows{std::vector((tick - 2) % 3, tick - 2),
                                     std::vector((tick - 1) % 3, tick - 1), std::vector(tick % 3, tick)}));
  }
  raster.drop_before(500);
  EXPECT_EQ(std::tuple(raster.from(), raster.to(), raster.count()), std::tuple(500, 500, 0));
}

TEST(Raster, TakesEachTickOfAnOverlapOnce) {
  Raster raster = raster_of(0, {{1}, {2}});
  const Raster other = raster_of(1, {{9}, {}, {4, 5}, {6}});
  raster.extend(other, 4);
  raster.extend(other, 3);
  EXPECT_EQ(rows_of(raster), (Rows{{1}, {2}, {}, {4, 5}}));
  EXPECT_THROW(raster.extend(raster_of(5, {{7}}), 6), std::logic_error);
}

TEST(Raster, PicksTheNeuronsWithinRanges) {
  Raster raster;
  raster.push_within(std::vector<NeuronId>{0, 2, 3, 4, 7, 9}, std::vector<NeuronRange>{{2, 4}, {7, 9}});
  EXPECT_EQ(rows_of(raster), (Rows{{2, 3, 7}}));
}

TEST(SpikeCoding, RoundTripsAtEveryDensity) {
  for (const NeuronId width : {1, 2, 63, 64, 65, 1000}) {
    for (const double chance : {0.0, 0.001, 0.1, 0.5, 1.0}) {
      const Rows rows = random_spikes(33, width, chance);
      EXPECT_EQ(decoded(encode_spikes(raster_of(-3, rows), width), 33, width), rows)
          << width << " " << chance;
    }
  }
}

TEST(SpikeCoding, RoundTripsPositionsOfMoreThan32Bits) {
  constexpr NeuronId kWidth = 1 << 24;
  Rows rows(1024);
  rows.back() = {kWidth - 1};
  EXPECT_EQ(decoded(encode_spikes(raster_of(0, rows), kWidth), 1024, kWidth), rows);
  rows.front() = {0};
  EXPECT_EQ(decoded(encode_spikes(raster_of(0, rows), kWidth), 1024, kWidth), rows);
}

// Positions 1, 6 and 15 of 16 have two low bits each, and set bits 0, 2 and 5 of the bitmap.
TEST(SpikeCoding, HasTheDocumentedBytes) {
  EXPECT_EQ(encode_spikes(raster_of(0, {{1, 6}, {7}}), 8), (Bytes{3, 0, 0, 0, 0b11'10'01, 0b100101}));
  EXPECT_EQ(encode_spikes(raster_of(0, {{}, {}}), 8), Bytes{});
}

TEST(SpikeCoding, TakesUnderTwoBytesASpikeDownToAQuarterOfAHertz) {
  for (const double hertz : {0.25, 4.0, 200.0}) {
    const Raster spikes = raster_of(0, random_spikes(32, 50'000, hertz / 1000));
    const double bits = 8.0 * encode_spikes(spikes, 50'000).size() / spikes.count();
    EXPECT_LT(bits, std::min(16.0, 2.3 + std::log2(1000 / hertz))) << hertz;
  }
}

TEST(SpikeCoding, RefusesMalformedBytes) {
  for (const Bytes& bytes :
       std::vector<Bytes>{{3, 0, 0, 0, 0b11'10'01},               // cut short
                          {3, 0, 0, 0, 0b11'10'01, 0b100101, 0},  // too long
                          {3, 0, 0, 0, 0b11'10'01, 0b000101},     // fewer spikes than it counts
                          {3, 0, 0, 0, 0b11'10'01, 0b110101},     // more
                          {3, 0, 0, 0, 0b11'01'01, 0b100011},     // one spike twice
                          {3, 0, 0, 0, 0b11'01'10, 0b100011},     // out of order
                          {3, 0, 0, 0, 0b11'10'01, 0b1000101},    // past the last tick
                          {17, 0, 0, 0, 0xff, 0xff, 0xff, 0xff},  // more spikes than positions
                          {0, 0, 0, 0}}) {
    EXPECT_THROW(decoded(bytes, 2, 8), DecodeError) << ::testing::PrintToString(bytes);
  }
}

TEST(ValueCoding, KeepsEveryBitAndTellsNoSampleFromZeros) {
  const Rows rows{{0, 0}, {}, {0x80000000, 0x00000001}};
  const Bytes bytes = encode_values(raster_of(7, rows));
  Raster values;
  decode_values(bytes, 7, 10, 2, values);
  EXPECT_EQ(rows_of(values), rows);
  EXPECT_TRUE(std::signbit(values.floats_at(9)[0]));

  EXPECT_THROW(decode_values(bytes, 7, 9, 2, values), DecodeError);
  EXPECT_THROW(decode_values(bytes, 7, 11, 2, values), DecodeError);
  EXPECT_THROW(decode_values(bytes, 7, 10, 3, values), DecodeError);
}

}  // namespace
}  // namespace myelin
