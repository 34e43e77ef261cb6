#pragma once

#include <cstring>

#include "engine/delivery/synapse_kernels.h"
#include "engine/plasticity/appended.h"

namespace myelin::engine {

// Adds what a strip's synapses send to their targets' sums. Targets count from the strip's first. All have a
// sum, but that of another part's target may only get 0.
class SentWeights {
 public:
  // Small enough for a loop to keep in registers. The caller counts the weights, and has made the unwanted
  // ones 0.
  struct Adder {
    template <std::size_t kCount>
    [[gnu::always_inline]] void add(const auto* targets, const std::uint32_t* weights) const {
      if constexpr (kCount == 1) {
        add_one(*targets, *weights);
      } else {
#pragma GCC unroll 8
        for (std::size_t index = 0; index < kCount; index += 2) {
          std::uint64_t two = 0;  // loads are scarcer than shifts
          std::memcpy(&two, weights + index, sizeof two);
          add_one(targets[index], two);
          add_one(targets[index + 1], two >> 32U);
        }
      }
    }
    [[gnu::always_inline]] void add_one(std::size_t target, std::uint32_t weight) const {
      bool passed = false;
      asm("addl %2, %0" : "+m"(sums[target]), "=@ccs"(passed) : "r"(weight));
      if (!passed) [[likely]]
        return;
      asm("" : "+r"(target));  // or the usual path would keep the address for this one
      sums[target] &= INT32_MAX;
      *carried->end() = target;
      carried->end_at(carried->end() + 1);
    }

    std::uint32_t* sums = nullptr;
    Appended<std::uint32_t>* carried = nullptr;
  };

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
  Adder adder() const { return {to_.sums, &carried_}; }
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
    for (; index + 4 <= count; index += 4) adder().add<4>(&targets[index], weights + index);
    for (; index < count; ++index) adder().add<1>(&targets[index], weights + index);
    events += count - unwanted;
  }

  std::uint64_t events = 0;

 private:
  const StripSums to_;
  const bool wants_all_;
  Appended<std::uint32_t>& carried_;
};

}  // namespace myelin::engine
