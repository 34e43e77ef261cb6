// The inner loops that draw in bulk. In each step, a neuron's word is that of its index in the sequence whose
// counter holds the step.
#pragma once

#include "engine/random/poisson.h"
#include "engine/random/random.h"

namespace myelin::engine {

// Adds `weight` times an independent Poisson count to inputs[slot], for a range of slots.
void add_poisson(const PoissonTable& table, const Key& key, Step step, NeuronRange slots, float weight,
                 float* inputs);

// Only writes the counts, of a table in two stages, and up to 127 more. The slots begin at a multiple of
// kLanes.
void count_poisson(const PoissonTable& table, const Key& key, Step step, NeuronRange slots,
                   std::uint16_t* counts);

// Adds an independent normal value with a mean of 0 to values[slot - origin], for a range of slots.
void add_normal(const Key& key, Step step, NeuronRange slots, double sd, float* values, std::uint32_t origin);

// Appends first + i for each i in `indices` whose word, halved, is at most limits[i]. `fired` has room for
// 16 more than can. Returns its new end.
NeuronId* fire_at_random(const std::int32_t* limits, NeuronRange indices, const Key& key, Step step,
                         NeuronId first, NeuronId* fired);

inline constexpr std::size_t kGapsAtOnce = 64;

// Writes `scale` times the logarithms of that many uniform numbers, of 52 bits each: rounded down, and at
// most `most`, which is below 2^31.
void draw_gaps(const Key& key, const Quad& counter, double scale, std::uint32_t most, std::int32_t* out);

// A source's subrows, by row and strip.
struct SubrowGrid {
  std::uint32_t rows;
  std::uint32_t strips;
  std::uint32_t targets;
  std::uint32_t offset;  // of the first of those in its strip
  std::uint32_t strip_width;
};

// Replaces each word with the subrow of the row and the target that it chooses, and up to 15 more words.
void choose_subrows(const SubrowGrid& grid, std::span<std::uint32_t> words);

}  // namespace myelin::engine
