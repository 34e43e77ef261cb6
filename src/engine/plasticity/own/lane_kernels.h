// The loops around an own rule's programs. All may read and write up to the next multiple of kLanes.
#pragma once

#include <cstdint>
#include <span>

namespace myelin::engine {

struct Inspection {
  std::uint32_t checksum = 0;  // a sum, so values count the same in any order
  bool is_finite = true;       // even as floats
};
Inspection inspect(std::span<const double> values);

// Gives each weight its band of weight_bands.h, and its size in that band's unit. A weight that rounds to
// nothing, or is not finite, gets band 0, which no other has. Returns whether all are finite.
bool split_into_bands(std::span<const double> weights, std::uint32_t* bands, std::uint32_t* sizes);

// Lanes, each with a spike of its target, and how many spikes of all targets its stretch has.
struct LaneSpikes {
  std::uint32_t* lanes;
  std::uint32_t* spikes;
  std::uint32_t* spans;
};
// Copies those whose spike is in the stretch, which ends with the spike `last`. Returns how many they are.
std::uint32_t keep_missed(LaneSpikes from, std::uint32_t count, std::uint32_t last, LaneSpikes to);

void fill_lanes(double* to, std::size_t count, double value);
void fill_lanes(std::uint32_t* to, std::size_t count, std::uint32_t value);
void widen_targets(std::uint32_t* to, std::size_t count, const std::uint16_t* from);

}  // namespace myelin::engine
