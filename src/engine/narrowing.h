// Few targets with very many inputs lie in one strip, which every part that holds some of them would sum
// whole. So such a part lists the synapses of its own targets, with the weights that they would have been
// drawn.
#pragma once

#include "engine/bundle.h"

namespace myelin::engine {

// Of an outline. It is the same in every part, so that each event is counted once.
bool can_be_narrowed(const Projection& projection, const Bundle& bundle, const SlotLayout& layout);

// `own` are slots.
Bundle narrowed(const Bundle& bundle, NeuronRange own, Parallel& parallel);

}  // namespace myelin::engine
