#pragma once

#include "engine/delivery/synapse_kernels.h"
#include "engine/plasticity/appended.h"

namespace myelin::engine {

// Adds what a strip's synapses send to their targets' sums. Targets count from the strip's first. All have a
// sum, but that of another part's target may only get 0.
class SentWeights {
 public:
  SentWeights(const StripSums& to, NeuronRange slots, Appended<std::uint32_t>& scratch)
      : to_(to), wants_all_(to.wanted.size() == slots.size()), carried_(scratch) {}

  ~SentWeights() {
    for (const std::uint32_t target : carried_.take()) to_.carries.push_back(to_.first_slot + target);
  }
  SentWeights(const SentWeights&) = delete;
  SentWeights& operator=(const SentWeights&) = delete;

  // Before add() gets so many weights that are not 0. It then calls nothing, which would cost its loop the
  // vector registers.
  void expect(std::size_t count) { carried_.room_for(count); }
  bool wants_all() const { return wants_all_; }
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
  // This counts them itself, and makes the unwanted ones 0.
  void add_wanted(std::span<const std::uint32_t> targets, std::uint32_t* weights) {
    const std::size_t count = targets.size();
    expect(count);
    const NeuronRange own = wanted();
    std::size_t unwanted = 0;
    for (std::size_t index = wants_all_ ? count : 0; index < count; ++index) {
      const std::uint32_t is_wanted = targets[index] - own.first < own.size() ? 1 : 0;
      weights[index] *= is_wanted;
      unwanted += 1 - is_wanted;
    }
    std::size_t index = 0;
    for (; index + 4 <= count; index += 4) add<4>(&targets[index], weights + index);
    for (; index < count; ++index) add<1>(&targets[index], weights + index);
    events += count - unwanted;
  }

  std::uint64_t events = 0;

 private:
  [[gnu::always_inline]] void carry(std::uint32_t target) const {
    to_.sums[target] &= INT32_MAX;
    *carried_.end() = target;
    carried_.end_at(carried_.end() + 1);
  }

  const StripSums to_;
  const bool wants_all_;
  Appended<std::uint32_t>& carried_;
};

}  // namespace myelin::engine
