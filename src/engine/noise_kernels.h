// The inner loops that draw in bulk. In each tick, a neuron's word is that of its index in the sequence whose
// counter holds the tick.
#pragma once

#include "engine/poisson.h"
#include "engine/random.h"

namespace myelin::engine {

// Adds `weight` times an independent Poisson count to inputs[slot], for a range of slots.
void add_poisson(const PoissonTable& table, const Key& key, Tick tick, NeuronRange slots, float weight,
                 float* inputs);

// Appends first + i for each i in `indices` whose word, halved, is at most limits[i]. `fired` has room for
// 16 more than can. Returns its new end.
NeuronId* fire_at_random(const std::int32_t* limits, NeuronRange indices, const Key& key, Tick tick,
                         NeuronId first, NeuronId* fired);

inline constexpr std::size_t kGapsAtOnce = 64;

// Writes `scale` times the logarithms of that many uniform numbers, of 52 bits each.
void draw_gaps(const Key& key, const Quad& counter, double scale, double* out);

}  // namespace myelin::engine
