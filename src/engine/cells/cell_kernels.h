// The inner loops that advance neurons.
#pragma once

#include "engine/cells/cells.h"

namespace myelin::engine {

// Advances some slots of one population by a step. Appends the neurons that fire to `fired`, which has room
// for 16 more than can, and returns its new end. They add `last` on their way, which may have short sums
// only if they have no fine steps, and then no others. If they are all `driven` hard, the remainders of `v`
// are zero, and stay so.
NeuronId* advance_cells(const CellGroup& group, NeuronRange slots, Column currents, CellState& state,
                        NeuronId* fired, const LastInput* last, bool driven);

// Adds `current` to currents[slot - origin] for a range of slots.
void add_current(NeuronRange slots, float current, float* currents, std::uint32_t origin);

}  // namespace myelin::engine
