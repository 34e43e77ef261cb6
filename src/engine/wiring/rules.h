// The connection rules. Each fills in an outlined bundle: its table, and its synapses if they must be stored.
#pragma once

#include "engine/wiring/bundle.h"

namespace myelin::engine {

void connect_by_rule(const Model& model, std::uint32_t projection, Bundle& bundle, Parallel& parallel);

// Takes the rows whose weights lie in `band`, and whose delays are the bundle's.
// Stores the pairs that the rule gives in `side_by_side`, an outline with only the members as its targets.
void connect_scattered(const Model& model, std::uint32_t index, Bundle side_by_side, Bundle& bundle,
                       Parallel& parallel);
// `places` has that of each target in the bundle, if they are scattered.
void connect_listed(const SynapseList& list, std::span<const std::uint32_t> places, const WeightBands& bands,
                    std::size_t band, Bundle& bundle, Parallel& parallel);

}  // namespace myelin::engine
