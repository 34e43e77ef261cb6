// Input that is summed ahead, for the steps in which it is due.
//
// A source's stored synapses lie together, whatever their delays, and main memory gives them far sooner in
// one visit than in one for each delay. Where the targets are few, sums for all of those steps fit the cache.
#pragma once

#include "engine/delivery/synapse_kernels.h"

namespace myelin::engine {

class SumRing {
 public:
  static bool suits(const Bundle& bundle);

  explicit SumRing(const Bundle& bundle);

  // Sums all rows of the sources that have these first rows. The first is due at the place `now` of the ring.
  void add(std::span<const std::uint32_t> first_rows, std::uint32_t now, int shift);
  // Moves what is due into `to`, and returns the number of its events.
  std::uint64_t take(std::uint32_t now, const StripSums& to);
  void drop(std::uint32_t now);

 private:
  struct Place {
    Buffer<std::uint32_t> sums;  // from `origin_` on
    std::vector<std::uint32_t> carries;
    std::uint64_t events = 0;
  };

  const Bundle* bundle_;
  NeuronRange slots_;
  std::uint32_t origin_;
  std::vector<Place> places_;
};

}  // namespace myelin::engine
