#include "engine/wiring/weights.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

namespace myelin::engine {
namespace {

// What one half of the word adds to the bell, for each of its values, in order.
std::vector<std::int32_t> halves(Bell bell, std::size_t half) {
  bell.pair_factors[1 - half] = 0;
  std::vector<std::int32_t> sums(65'536);
  for (std::uint32_t bits = 0; bits < sums.size(); ++bits) sums[bits] = bell.at(bits << (16 * half));
  std::ranges::sort(sums);
  return sums;
}

// The most that the distribution function, over all 2^32 words, is off a normal one's.
double distance_from_normal(const Bell& bell, double deviation) {
  const std::vector<std::int32_t> low = halves(bell, 0);
  const std::vector<std::int32_t> high = halves(bell, 1);
  double distance = 0;
  for (int step = -100; step <= 100; ++step) {
    const double limit = std::round(step / 25.0 * deviation) + 0.5;
    double below = 0;
    std::size_t count = high.size();
    for (const std::int32_t sum : low) {
      while (count > 0 && sum + high[count - 1] > limit) --count;
      below += count;
    }
    distance =
        std::max(distance, std::abs(below * 0x1p-32 - std::erfc(-limit / deviation / std::sqrt(2)) / 2));
  }
  return distance;
}

Weights normal(double mean, double deviation) {
  return weights_of({Distribution::Kind::kNormal, mean, deviation});
}

TEST(Weights, ThatAreNormalHaveTheirMeanDeviationAndShape) {
  for (int step = 0; step < 60; ++step) {
    const double mean = 0.02 * std::pow(1.3, step);
    const double deviation = mean / 4 * std::pow(0.93, step);
    const Weights weights = normal(mean, deviation);
    const double unit = std::ldexp(1.0, weights.exponent);
    const double slope = weights.kind == Weights::Kind::kBell ? 1 : weights.slope;
    EXPECT_NEAR(weights.offset * unit / mean, 1, 1e-5);
    EXPECT_NEAR(weights.bell.deviation() * slope * unit / deviation, 1, 1e-5);
    EXPECT_LT(distance_from_normal(weights.bell, deviation / unit / slope), 1.5e-4) << deviation / mean;
  }
}

TEST(Weights, TakeTheShortWayUnlessTheyNeedClippingOrAFinerScale) {
  for (const double mean : {0.01, 0.02, -0.08, 0.0878, 1.0}) {
    EXPECT_EQ(normal(mean, std::abs(mean) / 10).kind, Weights::Kind::kBell);
    EXPECT_EQ(normal(mean, std::abs(mean) / 5).kind, Weights::Kind::kNormal);
    EXPECT_EQ(normal(mean, std::abs(mean) / 1000).kind, Weights::Kind::kNormal);
  }
}

}  // namespace
}  // namespace myelin::engine
