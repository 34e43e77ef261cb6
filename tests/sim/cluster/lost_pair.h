#pragma once

#include "sim/cluster/scenario.h"

namespace myelin::sim {

// A storm's, with reserves, a few chunks, and the machines to go on without two.
Scenario lost_pair_scenario(std::uint64_t seed);

}  // namespace myelin::sim
