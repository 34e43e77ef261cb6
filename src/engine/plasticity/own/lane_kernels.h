// The loops around an own rule's programs. All may read and write up to the next multiple of kLanes.
#pragma once

#include "engine/own/program_kernels.h"

namespace myelin::engine {

struct Inspection {
  std::uint32_t checksum = 0;  // a sum, so values count the same in any order
  bool is_finite = true;       // even as floats
};
Inspection inspect(std::span<const double> values);

// Some weights in the bands of weight_bands.h. One that rounds to nothing, or is not finite, gets band 0,
// which no other has.
struct BandedWeights {
  alignas(64) std::array<std::uint32_t, kTileSlots> bands;
  std::array<std::uint32_t, kTileSlots> sizes;  // in their bands' units
  // Most have the band of the first. These are their sizes, with 0 for the rest.
  std::array<std::uint32_t, kTileSlots> usual_sizes;
  std::array<std::uint32_t, kTileSlots + kLanes> unusual;  // the lanes of the rest, but for band 0
  std::uint32_t unusual_count;
};
// Returns whether all are finite.
bool split_into_bands(std::span<const double> weights, BandedWeights& split);

// Records of targets or of their spikes. Each begins with a link, and goes on with values.
struct LinkTable {
  union Word {
    struct Link {
      std::uint32_t spike;  // the target's newest, or the one before this spike
      std::uint32_t tick;   // of the values
    } link;
    double value;
  };
  const Word* words;
  std::uint32_t last;  // the bits of an index that count
  std::uint32_t words_each;
};
// Where the records of some lanes go.
struct LinkLanes {
  std::uint32_t* spikes;
  std::uint32_t* ages;               // until `tick`
  std::span<double* const> columns;  // for the first so many values
  std::uint32_t tick;
};
void read_links(const LinkTable& table, std::span<const std::uint32_t> indices, const LinkLanes& to);
// Goes back from each spike that comes after `last` to the one before it.
void skip_newer(const LinkTable& spikes, std::uint32_t last, std::span<std::uint32_t> numbers);

// Sets to[lane] to table[indices[lane]].
void look_up_lanes(const double* table, std::span<const std::uint32_t> indices, double* to);
// The same at ((first + later[lane] - earlier[lane]) & last) + rings[lane], for up to kTileSlots lanes.
struct TimedPlaces {
  std::uint32_t first;
  const std::uint32_t* later;
  const std::uint32_t* earlier;
  std::uint32_t last;
  const std::uint32_t* rings;
};
void look_up_lanes(const double* table, const TimedPlaces& places, std::uint32_t count, double* to);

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
