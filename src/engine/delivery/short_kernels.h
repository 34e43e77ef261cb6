// Adds coarse weights into sums of 16 bits, which halves their room in the cache. No add checks for a carry.
// Instead the weights are totalled beside the sums, whose own total falls short if any of them has wrapped.
#pragma once

#include "engine/delivery/synapse_kernels.h"

namespace myelin::engine {

// Of a bundle with coarse weights.
struct ShortSubrows {
  Subrows subrows;
  NeuronRange slots;  // of their strip, from an even one on
  std::uint64_t events = 0;
};

// Adds to sums that are zero, two to a word, of which the first is that of the slot `origin`, and counts the
// events. Returns false, with the sums zero again, if they have to be made in 32 bits instead.
bool sum_short(std::span<ShortSubrows> all, std::uint32_t* pairs, std::uint32_t origin, Upcoming& upcoming);

}  // namespace myelin::engine
