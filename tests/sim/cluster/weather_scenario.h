#pragma once

#include "sim/cluster/scenario.h"

namespace myelin::sim {

// Nodes 2n and 2n + 1 are mirrors, and the rest are spares.
inline constexpr NodeId kPairsInWeather = 5;

// The scenario's name is the kind of weather.
Scenario weather_scenario(std::uint64_t seed);

}  // namespace myelin::sim
