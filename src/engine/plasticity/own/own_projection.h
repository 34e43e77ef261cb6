#pragma once

#include "engine/plasticity/changing_projection.h"

namespace myelin::engine {

// Of one whose rule the model defines. `bundles` are as in PlasticSynapses.
std::unique_ptr<ChangingProjection> own_projection(const TargetPart& part, std::uint32_t index,
                                                   std::span<const Bundle> bundles, Parallel& parallel);

}  // namespace myelin::engine
