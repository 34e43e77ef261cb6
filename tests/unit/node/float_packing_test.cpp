#include "node/float_packing.h"

#include <gtest/gtest.h>

#include <random>

#include "base/errors.h"
#include "base/hash.h"

namespace myelin {
namespace {

Bytes potentials(std::size_t count, std::size_t bytes_before) {
  std::mt19937 random(count);
  std::vector<float> values(count);
  for (float& value : values) value = std::normal_distribution<float>(10, 3)(random);
  Bytes bytes(bytes_before, 0xa5);
  append(bytes, bytes_of(values));
  return bytes;
}

TEST(FloatPacking, FloatsLoseAFifthWhereverTheyBegin) {
  for (std::size_t before = 0; before < 4; ++before) {
    const Bytes plain = potentials(30'000, before);
    const Bytes packed = pack_floats(plain);
    EXPECT_LT(packed.size(), plain.size() * 4 / 5);
    EXPECT_EQ(unpack_floats(packed), plain);
  }
}

TEST(FloatPacking, AnyBytesComeBackAndNoiseGainsOnlyAHead) {
  std::mt19937 random(1);
  for (std::size_t size = 0; size < 5000; size += 1 + size / 8) {
    Bytes noise(size);
    for (std::uint8_t& byte : noise) byte = random();
    for (const Bytes& plain : {noise, Bytes(size), potentials(size / 4, size % 4)})
      EXPECT_EQ(unpack_floats(pack_floats(plain)), plain) << size;
    EXPECT_TRUE(size < 500 || pack_floats(noise).size() <= size + 12) << size;
  }
}

TEST(FloatPacking, WhatIsCutShortIsRefused) {
  const Bytes packed = pack_floats(potentials(100, 1));
  for (std::size_t size = 0; size < packed.size(); ++size)
    EXPECT_THROW(unpack_floats(ByteView(packed).first(size)), DecodeError) << size;
}

}  // namespace
}  // namespace myelin
