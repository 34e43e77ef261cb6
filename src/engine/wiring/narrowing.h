// Few targets with very many inputs lie in one strip, which every part that holds some of them would sum
// whole. So such a part keeps only the run of each subrow that reaches its own targets.
#pragma once

#include "engine/wiring/bundle.h"

namespace myelin::engine {

// Of an outline. It is the same in every part, so that each event is counted once.
bool can_be_narrowed(const Projection& projection, const Bundle& bundle, const SlotLayout& layout);

void narrow(Bundle& bundle, NeuronRange own_slots, Parallel& parallel);

}  // namespace myelin::engine
