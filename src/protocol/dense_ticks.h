// Tracks that hold hundreds of ticks of spikes keep a tick as a bitmap where that is smaller. However fast a
// module fires, it then takes at most a bit for each neuron and tick, and not four bytes.
#pragma once

#include "protocol/raster.h"

namespace myelin {

// `fired` ascends. The result may be in `scratch`.
std::span<const std::uint32_t> packed(std::span<const NeuronId> fired, std::vector<std::uint32_t>& scratch);
// The neurons of such a tick, which may then be in `scratch`.
std::span<const NeuronId> unpacked(std::span<const std::uint32_t> tick, std::vector<NeuronId>& scratch);

}  // namespace myelin
