#pragma once

#include "engine/wiring/bundle.h"

namespace myelin::engine {

// Deals each source's synapses out among its subrows, each subrow as likely as its share of targets and
// delays. Within a subrow the targets are redrawn uniformly at delivery. Together that is exactly an
// independent choice of target and delay for every synapse.
void deal_out(const std::vector<std::uint32_t>& degrees, const Key& key, double work, Bundle& bundle,
              Parallel& parallel);

}  // namespace myelin::engine
