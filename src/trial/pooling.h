#pragma once

#include "model/wiring.h"
#include "placement/costs.h"

namespace myelin::trial {

// Those with the same populations and steps, which store as much. Each list ascends.
std::vector<std::vector<ModuleId>> modules_by_build(const Model& model, const Wiring& wiring);

// Timings of equal modules still differ by a twentieth or so, and placement would
// follow that noise. So modules of one build, whose costs for their `busyness` are close, all get the median
// of those.
void pool_like_modules(const Model& model, const Wiring& wiring, const std::vector<double>& busyness,
                       std::vector<ModuleCost>& costs);

}  // namespace myelin::trial
