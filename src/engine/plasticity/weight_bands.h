// Weights that are floats are summed in *bands* of one sign and seven octaves, each with a unit of its own.
// So they keep their precision whatever other weights there are, and their sums are still integers.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace myelin::engine {

inline constexpr std::uint32_t kWeightBands = 2 * (255 / 7 + 1);

inline std::uint32_t weight_band_of(float weight) {
  const auto bits = std::bit_cast<std::uint32_t>(weight);
  // The units of lower ones would be no floats.
  return 2 * std::max((bits >> 23U & 255U) / 7, 3U) + (bits >> 31U);
}

inline bool band_inhibits(std::uint32_t band) { return band % 2 == 1; }

// Its weights are less than 2^26 of these.
inline float unit_of_band(std::uint32_t band) { return std::bit_cast<float>((band / 2 * 7 + 7 - 26) << 23U); }

}  // namespace myelin::engine
