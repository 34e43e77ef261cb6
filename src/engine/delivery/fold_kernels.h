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
};

// An array by slot that gets an input, times a factor.
struct Inlet {
  float* inputs;
  float factor;
};

// Adds the sums in a range of slots to those in `to`, and appends the slots that carry.
void join_sums(NeuronRange slots, SumsView from, SumsView to, std::vector<std::uint32_t>& carries);

// Adds each sum times `unit` to inputs[slot].
void fold_sums(NeuronRange slots, SumsView from, float unit, float* inputs);

}  // namespace myelin::engine
