// The input that one strip of a converging bundle has summed ahead: a run of sums for this step, one for the
// next, and so on. A synapse's wait and target together are a place in them, so a spike is a single subrow.
#pragma once

#include "engine/delivery/synapse_kernels.h"

namespace myelin::engine {

class SlidingSums {
 public:
  SlidingSums(const Bundle& bundle, std::uint32_t strip);

  // Begins a step, by dropping the last one's sums. Moving the others also brings them into the cache.
  void slide();
  // Returns the number of synapses.
  std::uint64_t add(const Subrows& subrows);
  // Adds this step's sums to `to`.
  void give(const StripSums& to);
  void clear();

 private:
  std::uint32_t* first() { return &sums_[slots_.first - origin_]; }

  NeuronRange slots_;
  std::uint32_t origin_;
  std::uint32_t later_;                 // sums, past the first run
  Buffer<std::uint32_t> sums_;          // none until they are used, which most lanes never are
  std::vector<std::uint32_t> carries_;  // places
};

}  // namespace myelin::engine
