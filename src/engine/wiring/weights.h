// Weights as whole numbers of a unit that is a power of two, so that their sums are exact in any order.
#pragma once

#include <array>
#include <optional>

#include "engine/engine.h"

namespace myelin::engine {

// No weight is summed in a unit so small that it needs more bits.
inline constexpr int kSummedWeightBits = 26;

// A normal variable from a random word, in a few byte instructions: each half byte looks up a level, and the
// levels are summed with uneven factors. They have a normal's moments up to the seventh, so the sum's
// distribution function is within 1e-4 of the normal one. It ends at 6 standard deviations.
struct Bell {
  static constexpr std::array<std::int8_t, 16> kLow = {-59, -35, -34, -32, -20, -17, -10, -9,
                                                       9,   10,  17,  20,  32,  34,  35,  59};
  static constexpr std::array<std::int8_t, 16> kHigh = {-63, -21, -18, -12, -10, -9, -6, -4,
                                                        4,   6,   9,   10,  12,  18, 21, 63};

  std::array<std::uint8_t, 4> byte_factors = {127, 113, 109, 121};
  std::array<std::int16_t, 2> pair_factors = {31, 33};

  // With factors that give this deviation, unless it is too small for whole numbers to do so.
  static std::optional<Bell> with_deviation(double deviation, double tolerance = 1e-5);

  bool operator==(const Bell&) const = default;
  double deviation() const;
  template <class Levels = Bell>
  std::int32_t at(std::uint32_t word) const {
    std::int32_t sum = 0;
    for (std::size_t byte = 0; byte < 4; ++byte, word >>= 8U) {
      sum += (Levels::kLow[word & 15U] + Levels::kHigh[word >> 4U & 15U]) * byte_factors[byte] *
             pair_factors[byte / 2];
    }
    return sum;
  }
  std::int32_t reach() const { return at(UINT32_MAX); }
};

// A synapse has one random word, whose high bits pick its target. Multiplying by this spreads the others over
// the whole word, for the weight.
inline constexpr std::uint32_t kStir = 0x9e3779b1;

// A power of two in whole numbers. The exponent has 16 bits of fraction, and a float's bias.
struct Power {
  // Of 2^f - 1, from the cube's down. The power is then within 1.1e-4, and right on average.
  static constexpr std::array<std::uint32_t, 3> kTerms = {5030, 14'946, 45'548};

  std::int32_t middle = 0;
  std::int32_t most = 0;
  bool operator==(const Power&) const = default;
};

// A normal weight of at most kBits, from only 16 random bits: the high ones that the choice of its target
// leaves over. Their bell ends at 4.3 deviations, and its distribution function is within 4e-4.
struct Coarse {
  static constexpr int kBits = 9;
  static constexpr std::array<std::int8_t, 16> kLow = {-59, -44, -33, -24, -18, -15, -10, -3,
                                                       3,   10,  15,  18,  24,  33,  44,  59};
  static constexpr std::array<std::int8_t, 16> kHigh = {-58, -21, -14, -9, -7, -5, -3, -2,
                                                        2,   3,   5,   7,  9,  14, 21, 58};
  static constexpr Bell kBell = {{0, 0, 29, 32}, {0, 1}};
  static constexpr std::uint32_t kWidestStrip = 32'768;  // that leaves enough bits over

  std::uint16_t offset = 0;
  std::uint16_t scale = 0;

  bool operator==(const Coarse&) const = default;
  std::uint32_t at(std::uint16_t bits) const {
    return static_cast<std::uint32_t>(kBell.at<Coarse>(std::uint32_t{bits} << 16U) + offset) * scale >> 16U;
  }
};

struct Weights {
  enum class Kind : std::uint8_t {
    kConstant,   // largest
    kUniform,    // offset + slope * the word's high 24 bits
    kBell,       // offset + bell: normal, where that needs no scaling, rounding or clipping
    kNormal,     // offset + slope * bell
    kLognormal,  // 2 to the power of that, up to largest
    kListed,
    kPower,  // 2 to the power of middle + bell: lognormal, for the usual deviations
    kCoarse,
  };
  Kind kind = Kind::kConstant;
  bool inhibitory = false;
  int exponent = 0;           // of the unit
  std::uint32_t largest = 0;  // in units
  float offset = 0;
  float slope = 0;
  Bell bell;
  Power power;
  Coarse coarse;

  bool operator==(const Weights&) const = default;
  bool are_drawn() const { return kind != Kind::kConstant && kind != Kind::kListed; }
};

// The unit depends on nothing else in the model, so other projections never change these weights.
Weights weights_of(const Distribution& distribution, std::uint32_t numerics = kNumericsVersion);

// For a normal distribution that needs no cut at zero, if they have its mean within 0.01% and its deviation
// within 0.5%.
std::optional<Weights> coarse_weights_of(const Distribution& distribution);

// A list's weights, in bands of one sign that each hold their members to 18 bits or more, in 24.
class WeightBands {
 public:
  explicit WeightBands(const SynapseList& list);

  const std::vector<Weights>& bands() const { return bands_; }
  std::size_t members(std::size_t band) const { return members_[band]; }
  std::size_t band_of(float weight) const { return by_octave_[octave_of(weight)]; }

 private:
  static std::size_t octave_of(float weight) {
    return weight == 0 ? 0 : std::bit_cast<std::uint32_t>(weight) >> 23U;
  }

  std::vector<Weights> bands_;
  std::vector<std::size_t> members_;
  std::array<std::uint8_t, 512> by_octave_{};
};

}  // namespace myelin::engine
