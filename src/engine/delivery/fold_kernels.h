// The inner loops that join input sums and add them to the neurons' state.
#pragma once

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

// Adds the sums in a range of slots to those in `to`, which are not short, and appends the slots that carry.
void join_sums(NeuronRange slots, SumsView from, SumsView to, std::vector<std::uint32_t>& carries);

// Adds each sum times `unit` to inputs[slot].
void fold_sums(NeuronRange slots, SumsView from, float unit, float* inputs);

}  // namespace myelin::engine
