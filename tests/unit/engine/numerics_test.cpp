#include "engine/numerics.h"

#include <gtest/gtest.h>

#include <cmath>

#include "engine/random/random.h"

namespace myelin::engine {
namespace {

TEST(Numerics, AgreeWithTheStandardLibrary) {
  for (int step = -3000; step < 280; ++step) {
    const double x = std::pow(10, step / 100.0);
    ASSERT_NEAR(exp(x) / std::exp(x), 1, 1e-15);
    ASSERT_NEAR(exp(-x) / std::exp(-x), 1, 1e-15);
    ASSERT_NEAR(exp_slope(-x) / (std::expm1(-x) / -x), 1, 1e-15);
    ASSERT_NEAR(log(x), std::log(x), 1e-15 * std::abs(std::log(x)));
    ASSERT_NEAR(log1p(x) / std::log1p(x), 1, 1e-15);
  }
}

TEST(Random, IsArs5) {
  // What Random123's ARS4x32_R<5> gives.
  const Key key(Quad{0xa4093822, 0x299f31d0, 0x082efa98, 0xec4e6c89});
  const Quad counter = {0x243f6a88, 0x85a308d3, 0x13198a2e, 0x03707344};
  const Quad expected = {0x9150862d, 0x525af535, 0x6612f4fa, 0xe2a60648};
  EXPECT_EQ(key.draw(counter), expected);
  std::array<std::uint32_t, 16> words{};
  fill_random(key, {counter[0] - 3, counter[1], counter[2], counter[3]}, words.data(), words.size());
  EXPECT_EQ((Quad{words[12], words[13], words[14], words[15]}), expected);
}

}  // namespace
}  // namespace myelin::engine
