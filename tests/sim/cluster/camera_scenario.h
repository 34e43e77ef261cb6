// Sensors whose samples are large, so that members only name them to each other.
#pragma once

#include <cstdint>

namespace myelin::sim {

constexpr bool has_cameras(std::uint64_t seed) { return seed / 1'000'000 == 77; }

// Then the members have memory for only a dozen of those.
constexpr bool is_cramped(std::uint64_t seed) { return has_cameras(seed) && seed % 3 == 2; }

inline constexpr std::uint32_t kCameraChannels = 2200;

// To append to a model's file. The frames are plain floats, and the events whole numbers.
inline constexpr const char* kCameras = R"(
[[module]]
name = 'retina'
population = [{name = 'pixels', size = 2200, cell = 'SpikeSourcePoisson', record = false},
              {name = 'events', size = 2200, cell = 'SpikeSourceArray', record = false}]
[[projection]]
from = 'retina.pixels[0:16]'
to = 'm0.main'
connect = {fixed_outdegree = 1}
weight = 0.1
delay = 8
[[sensor]]
name = 'frames'
to = 'retina.pixels'
kind = 'rate'
channels = 2200
gain = 20
deadline = 5
delay = 20
[[sensor]]
name = 'events'
to = 'retina.events'
kind = 'spikes'
deadline = 5
delay = 20
)";

}  // namespace myelin::sim
