#pragma once

#include "sim/cluster/scenario.h"

namespace myelin::sim {

inline constexpr NodeId kMirrorPairs = 4;
// The model's stimuli bring so many times the usual synaptic events.
inline constexpr int kSurge = 18;

// A brain wired like the lab, on mirror pairs of noisy machines that it fills by half, beside two spares.
Scenario burst_scenario(std::uint64_t seed);

}  // namespace myelin::sim
