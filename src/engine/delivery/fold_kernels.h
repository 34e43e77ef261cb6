// The inner loops that join input sums and add them to the neurons' state.
#pragma once

#include <array>
#include <vector>

#include "engine/cells/slot_layout.h"

namespace myelin::engine {

// Input sums by slot, which reading may leave zero.
struct SumsView {
  std::uint32_t* sums;
  std::uint32_t origin;  // the slot of the first, a multiple of kLanes
  bool clears;
  // Short sums have 16 bits, and a unit that is 2^shift times their channel's.
  bool is_short = false;
  int shift = 0;

  std::uint16_t* shorts() const { return reinterpret_cast<std::uint16_t*>(sums); }
};

// An array by slot that gets an input, times a factor.
struct Inlet {
  float* inputs;
  float factor;
};

// Input that is still to be added: `unit` times counts[slot - origin]. Without counts there is none.
struct Addend {
  const std::uint16_t* counts = nullptr;
  std::uint32_t origin = 0;  // a multiple of kLanes
  float unit = 0;
};

// The same with sums of 32 bits, which adding leaves zero.
struct WideAddend {
  std::uint32_t* sums = nullptr;
  std::uint32_t origin = 0;
  float unit = 0;
  NeuronRange touched;  // The band's other sums are zero.
};

// The last that cells get in a step. They can add it on their way through the state, which saves a pass for
// each and gives the same bits.
struct LastInput {
  bool has_short_sums() const { return sums[0].counts != nullptr || sums[1].counts != nullptr; }
  bool has_wide_sums() const { return wide_sums[0].sums != nullptr || wide_sums[1].sums != nullptr; }
  // Without the sums that miss these slots.
  LastInput within(NeuronRange slots) const {
    LastInput some = *this;
    for (WideAddend& addend : some.wide_sums) {
      if (is_empty(overlap(addend.touched, slots))) addend = {};
    }
    return some;
  }

  std::array<Addend, 2> sums;           // the second inhibits
  std::array<WideAddend, 2> wide_sums;  // or these
  Addend noise;                         // which excites, after the sums
};

// Adds the sums in a range of slots to those in `to`, which are not short, and appends the slots that carry.
void join_sums(NeuronRange slots, SumsView from, SumsView to, std::vector<std::uint32_t>& carries);

// Adds each sum times `unit` to inputs[slot].
void fold_sums(NeuronRange slots, SumsView from, float unit, float* inputs);
void fold_sums(NeuronRange slots, const Addend& addend, float* inputs);
void fold_sums(NeuronRange slots, const WideAddend& addend, float* inputs);

}  // namespace myelin::engine
