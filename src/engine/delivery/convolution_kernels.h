#pragma once

#include "engine/delivery/synapse_kernels.h"

namespace myelin::engine {

// As sum_subrows(), for a bundle that has taps. The sources ascend.
std::uint64_t sum_convolved(const Bundle& bundle, std::uint32_t strip, std::span<const std::uint32_t> sources,
                            int shift, const StripSums& to);

}  // namespace myelin::engine
