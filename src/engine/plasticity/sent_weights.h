#pragma once

#include "engine/synapse_kernels.h"

namespace myelin::engine {

// Adds what a strip's synapses send to their targets' sums. Targets count from the strip's first. All have a
// sum, but that of another part's target may only get 0.
class SentWeights {
 public:
  explicit SentWeights(const StripSums& to) : to_(to) {}

  NeuronRange wanted() const { return {to_.wanted.first - to_.first_slot, to_.wanted.last - to_.first_slot}; }
  // The caller counts these, and has made the unwanted ones 0.
  template <std::size_t kCount>
  [[gnu::always_inline]] void add(const std::uint32_t* targets, const std::uint32_t* weights) const {
    std::uint32_t* const sums = to_.sums;
#pragma GCC unroll 16
    for (std::size_t index = 0; index < kCount; ++index) {
      bool passed = false;
      asm("addl %2, %0" : "+m"(sums[targets[index]]), "=@ccs"(passed) : "r"(weights[index]));
      if (passed) [[unlikely]]
        carry(targets[index]);
    }
  }
  void add_wanted(std::span<const std::uint32_t> slots, const std::uint32_t* weights) {
    const std::uint32_t first_slot = to_.first_slot;
    const NeuronRange own = wanted();
    std::uint64_t count = 0;
    for (const std::uint32_t slot : slots) {
      const std::uint32_t target = slot - first_slot;
      const std::uint32_t is_wanted = target - own.first < own.size() ? 1 : 0;
      const std::uint32_t weight = *weights++ * is_wanted;
      add<1>(&target, &weight);
      count += is_wanted;
    }
    events += count;
  }

  std::uint64_t events = 0;

 private:
  [[gnu::noinline, gnu::cold]] void carry(std::uint32_t target) const {
    to_.sums[target] &= INT32_MAX;
    to_.carries.push_back(to_.first_slot + target);
  }

  const StripSums to_;
};

}  // namespace myelin::engine
