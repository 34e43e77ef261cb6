// The connection rules. Each fills in an outlined bundle: its table, and its synapses if they must be stored.
#pragma once

#include "engine/wiring/bundle.h"

namespace myelin::engine {

void connect_by_rule(const Model& model, std::uint32_t projection, Bundle& bundle, Parallel& parallel);

// Takes the rows whose weights lie in `band`, and whose delays are the bundle's.
void connect_listed(const SynapseList& list, const WeightBands& bands, std::size_t band, Bundle& bundle,
                    Parallel& parallel);

}  // namespace myelin::engine
