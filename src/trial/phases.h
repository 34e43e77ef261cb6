#pragma once

#include "placement/costs.h"
#include "trial/firing.h"

namespace myelin::trial {

// Gathers the stretches that are alike into a few phases, and gives each module its most in each.
// `cores` is by stretch, then module.
void find_phases(const std::vector<Stretch>& stretches, const std::vector<std::vector<float>>& cores,
                 Costs& costs);

}  // namespace myelin::trial
