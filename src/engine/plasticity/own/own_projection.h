#pragma once

#include "engine/plasticity/changing_projection.h"

namespace myelin::engine {

// Of one whose rule the model defines.
std::unique_ptr<ChangingProjection> own_projection(const TargetPart& part, std::uint32_t index,
                                                   PlasticSynapses synapses);

}  // namespace myelin::engine
