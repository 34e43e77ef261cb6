#pragma once

#include "engine/wiring/bundle.h"

namespace myelin::engine {

// Gives each target `degree` synapses, each with a uniform source and delay. Takes two independent keys.
void connect_indegree(std::uint32_t degree, const Key& for_bins, const Key& for_rows, Bundle& bundle,
                      Parallel& parallel);

}  // namespace myelin::engine
