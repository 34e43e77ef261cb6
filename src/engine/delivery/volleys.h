// A *volley* is a step in which most of a bundle's sources fire. Its input is that of all sources, which is
// summed once and kept, less that of the silent ones. Sums are integers, so the bits are the same.
#pragma once

#include <memory>
#include <mutex>

#include "engine/delivery/synapse_kernels.h"

namespace myelin::engine {

class Volleys {
 public:
  // What one delay of all sources brings to a strip.
  struct Total {
    Buffer<std::uint32_t> sums;
    std::uint64_t events = 0;
  };

  // A target's inputs with one delay, if they are enough for volleys to pay, and otherwise 0.
  static double density(const Bundle& bundle);
  // Of the bundle's own sources.
  static bool is_one(const Bundle& bundle, std::span<const NeuronId> spikes);

  // Totals are in a unit that is 2^shift times smaller than the bundle's, and must fit 31 bits.
  Volleys(const Bundle& bundle, int shift);

  // Lasts until the next call.
  std::span<const NeuronId> silent_beside(std::span<const NeuronId> spikes);
  // From any thread. `later` counts from the least delay.
  const Total& total(std::uint32_t later, std::uint32_t strip) const;

 private:
  Total sum_all(std::uint32_t later, std::uint32_t strip) const;

  const Bundle& bundle_;
  int shift_;
  std::vector<NeuronId> silent_;
  mutable std::mutex mutex_;
  mutable std::vector<std::unique_ptr<const Total>> totals_;  // by delay and strip, once needed
};

// Both modulo 2^32.
void negate_sums(std::span<std::uint32_t> sums);
void add_wrapping(std::span<const std::uint32_t> more, std::uint32_t* sums);

}  // namespace myelin::engine
