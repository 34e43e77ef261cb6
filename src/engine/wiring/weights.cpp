#include "engine/wiring/weights.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <ranges>
#include <utility>

#include "engine/numerics.h"
#include "engine/random/random.h"

namespace myelin::engine {
namespace {

using Kind = Weights::Kind;

constexpr int kWeightBits = 20;           // of a constant weight, and of the largest drawn one
constexpr int kMedianBits = 14;           // of lognormal weights, if their tail leaves room
constexpr double kLognormalReach = 5;     // standard deviations of the logarithm
constexpr double kUsualByteFactor = 120;  // a pair of bytes must sum within 16 bits
constexpr int kListedBits = 24;
constexpr int kOctavesInBand = 7;
constexpr int kLeastExponent = -126;  // a smaller unit is no float

// The least n for which size < 2^n.
int bits_of(double size) {
  int bits = 0;
  std::frexp(size, &bits);
  return bits;
}

std::uint32_t rounded(double size, int exponent) {
  return static_cast<std::uint32_t>(std::round(std::ldexp(size, -exponent)));
}

void set_unit(Weights& weights, double largest, int bits) {
  weights.exponent = std::max(bits_of(largest) - bits, kLeastExponent);
  weights.largest = rounded(largest, weights.exponent);
}

void set_line(Weights& weights, Kind kind, double offset, double slope, double reach) {
  weights.kind = kind;
  set_unit(weights, offset + slope * reach, kWeightBits);
  weights.offset = static_cast<float>(std::ldexp(offset, -weights.exponent));
  weights.slope = static_cast<float>(std::ldexp(slope, -weights.exponent));
}

void set_lognormal(Weights& weights, const Distribution& distribution, std::uint32_t numerics) {
  const double spread = log_deviation(distribution);
  const double middle = log(std::max(std::abs(distribution.a), 1e-100)) - spread * spread / 2;
  const double largest = exp(middle + kLognormalReach * spread);
  const int for_median = kMedianBits + bits_of(largest) - bits_of(exp(middle));
  weights.kind = Kind::kLognormal;
  set_unit(weights, largest, std::clamp(for_median, kWeightBits, kSummedWeightBits - 1));
  weights.offset = static_cast<float>(middle * std::numbers::log2e - weights.exponent);
  weights.slope = static_cast<float>(spread * std::numbers::log2e / weights.bell.deviation());
  // In a narrower distribution, the errors of Power would show.
  if (numerics < 3 || spread < 0.25 || spread > 2 || weights.exponent == kLeastExponent) return;
  const std::optional<Bell> bell = Bell::with_deviation(spread * std::numbers::log2e * 0x1p16, 1e-4);
  if (!bell) return;
  const auto exponent_of = [&](double logarithm) {
    return static_cast<std::int32_t>(rounded(logarithm * std::numbers::log2e - weights.exponent + 127, -16));
  };
  weights.kind = Kind::kPower;
  weights.bell = *bell;
  weights.power = {exponent_of(middle), exponent_of(middle + kLognormalReach * spread - 2e-4)};
}

void set_normal(Weights& weights, double mean, double deviation) {
  set_line(weights, Kind::kNormal, mean, deviation / weights.bell.deviation(), weights.bell.reach());
  const std::optional<Bell> bell = Bell::with_deviation(std::ldexp(deviation, -weights.exponent));
  const std::uint32_t middle = rounded(mean, weights.exponent);
  if (!bell || std::cmp_less(middle, bell->reach())) return;
  weights.kind = Kind::kBell;
  weights.bell = *bell;
  weights.offset = static_cast<float>(middle);
  weights.largest = middle + bell->reach();
}

constexpr double squared(double x) { return x * x; }

// Of a byte's two levels together.
template <class Levels>
constexpr double kByteVariance = [] {
  double sum = 0;
  for (std::size_t half = 0; half < 16; ++half)
    sum += squared(Levels::kLow[half]) + squared(Levels::kHigh[half]);
  return sum / 16;
}();

// Over all 2^16 draws, in units.
std::pair<double, double> mean_and_deviation(Coarse coarse) {
  std::array<std::int16_t, 256> low{};
  std::array<std::int16_t, 256> high{};
  for (std::uint32_t byte = 0; byte < 256; ++byte) {
    const int level = Coarse::kLow[byte & 15U] + Coarse::kHigh[byte >> 4U];
    low[byte] = static_cast<std::int16_t>(level * Coarse::kBell.byte_factors[2]);
    high[byte] = static_cast<std::int16_t>(level * Coarse::kBell.byte_factors[3]);
  }
  double sum = 0;
  double squares = 0;
  for (const std::int16_t one : high) {
    std::uint32_t some = 0;
    std::uint32_t their_squares = 0;
    for (const std::int16_t other : low) {
      const std::uint16_t line = one + other + coarse.offset;
      const auto weight = static_cast<std::int16_t>(std::uint32_t{line} * coarse.scale >> 16U);
      some += weight;
      their_squares += weight * weight;
    }
    sum += some * 0x1p-16;
    squares += their_squares * 0x1p-16;
  }
  return {sum, std::sqrt(squares - sum * sum)};
}

}  // namespace

double Bell::deviation() const {
  double sum = 0;
  for (std::size_t byte = 0; byte < 4; ++byte) sum += squared(byte_factors[byte] * pair_factors[byte / 2]);
  return std::sqrt(sum * kByteVariance<Bell>);
}

// The four bytes must count about equally for the sum to be normal, but not exactly, or it would be coarse.
std::optional<Bell> Bell::with_deviation(double deviation, double tolerance) {
  const double even = deviation / std::sqrt(4 * kByteVariance<Bell>);  // each byte's factor, were they equal
  const auto pair = static_cast<std::int16_t>(std::ceil(even / kUsualByteFactor));
  if (pair < 2) return std::nullopt;
  const auto other_pair = static_cast<std::int16_t>(pair + 1);
  const auto factors = [&](int of_pair, double from, double to) {
    return std::views::iota(static_cast<std::uint8_t>(even / of_pair * from),
                            static_cast<std::uint8_t>(even / of_pair * to));
  };
  for (const std::uint8_t first : factors(pair, 1.04, 1.14)) {
    for (const std::uint8_t second : factors(pair, 0.88, 0.98)) {
      for (const std::uint8_t third : factors(other_pair, 0.88, 0.98)) {
        for (const std::uint8_t fourth : factors(other_pair, 1.04, 1.14)) {
          const Bell bell{{first, second, third, fourth}, {pair, other_pair}};
          if (std::abs(bell.deviation() / deviation - 1) < tolerance) return bell;
        }
      }
    }
  }
  return std::nullopt;
}

Weights weights_of(const Distribution& distribution, std::uint32_t numerics) {
  const auto [kind, a, b] = distribution;
  Weights weights{.inhibitory = distribution.mean() < 0};
  if (kind == Distribution::Kind::kUniform && a != b) {
    set_line(weights, Kind::kUniform, weights.inhibitory ? -b : a, (b - a) * 0x1p-24, 0x1p24);
  } else if (kind == Distribution::Kind::kNormal && b != 0) {
    set_normal(weights, std::abs(a), b);
  } else if (kind == Distribution::Kind::kLognormal && b != 0) {
    set_lognormal(weights, distribution, numerics);
  } else {
    set_unit(weights, std::abs(a), kWeightBits);
  }
  return weights;
}

std::optional<Weights> coarse_weights_of(const Distribution& distribution) {
  constexpr double kMeanTolerance = 5e-5;
  constexpr double kDeviationTolerance = 3e-3;
  if (distribution.kind != Distribution::Kind::kNormal || distribution.b == 0) return std::nullopt;
  const double reach = Coarse::kBell.at<Coarse>(UINT32_MAX);
  const double spread = std::sqrt(kByteVariance<Coarse> * (squared(Coarse::kBell.byte_factors[2]) +
                                                           squared(Coarse::kBell.byte_factors[3])));
  const double size = std::abs(distribution.a);
  const int exponent = bits_of(1.01 * (size + distribution.b * reach / spread)) - Coarse::kBits;
  if (exponent < kLeastExponent) return std::nullopt;
  const double mean = std::ldexp(size, -exponent);
  const double deviation = std::ldexp(distribution.b, -exponent);
  const double ideal = std::round(0x1p16 * deviation / spread);
  for (const double scale : {ideal, ideal - 1, ideal + 1}) {
    if (scale < 1) continue;
    const double offset = std::round((mean + 0.5) * 0x1p16 / scale);  // since products are rounded down
    if (offset < reach || offset + reach > UINT16_MAX) continue;
    const Coarse coarse{static_cast<std::uint16_t>(offset), static_cast<std::uint16_t>(scale)};
    const auto [its_mean, its_deviation] = mean_and_deviation(coarse);
    if (std::abs(its_mean / mean - 1) > kMeanTolerance ||
        std::abs(its_deviation / deviation - 1) > kDeviationTolerance)
      continue;
    return Weights{.kind = Kind::kCoarse,
                   .inhibitory = distribution.a < 0,
                   .exponent = exponent,
                   .largest = coarse.at(UINT16_MAX),
                   .bell = Coarse::kBell,
                   .coarse = coarse};
  }
  return std::nullopt;
}

WeightBands::WeightBands(const SynapseList& list) {
  std::array<std::size_t, 512> present{};
  for (const std::uint64_t packed : list.packed) ++present[octave_of(unpacked(packed).weight)];
  for (int octave = present.size() - 1; octave >= 0; --octave) {
    if (present[octave] == 0) continue;
    const bool inhibitory = octave >= 256;
    const int exponent = std::max(octave % 256 - 126 - kListedBits, kLeastExponent);
    // Zeros, in the lowest octave, fit any band.
    const bool fits =
        !bands_.empty() && (octave == 0 || (bands_.back().inhibitory == inhibitory &&
                                            bands_.back().exponent - exponent < kOctavesInBand));
    if (!fits) bands_.push_back({Kind::kListed, inhibitory, exponent, (1U << kListedBits) - 1});
    by_octave_[octave] = bands_.size() - 1;
    members_.resize(bands_.size());
    members_.back() += present[octave];
  }
}

}  // namespace myelin::engine
