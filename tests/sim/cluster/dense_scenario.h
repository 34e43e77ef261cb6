// Seeds whose long links go through relays.
#pragma once

#include "protocol/setup.h"
#include "sim/world/random.h"

namespace myelin::sim {

constexpr bool is_dense(std::uint64_t seed) { return seed / 10'000'000 == 3; }

// More modules, of which each projects to nearly all, and sensors that are sealed at the same ticks.
std::string dense_additions(Random& random, const Model& model, bool lab_timing);
// A pair of nodes for each module or two, with relays or sides or both.
void spread_densely(Random& random, Setup& setup);

}  // namespace myelin::sim
