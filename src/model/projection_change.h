// What an intervention does to a projection. It holds for every spike that is taken in from then on.
#pragma once

#include "model/model.h"

namespace myelin {

// Names a synapse, so that a part can find it without knowing any other part's. `source` and `target` count
// within the projection's groups. `twin` counts the synapses between those two, by delay and then as they are
// listed.
inline constexpr std::uint32_t kMostTwins = 1U << 16U;
constexpr std::uint64_t synapse_key(NeuronId source, NeuronId target, std::uint16_t twin = 0) {
  return (std::uint64_t{source} * limits::kNeurons + target) * kMostTwins + twin;
}
constexpr NeuronId source_of_key(std::uint64_t key) { return key / synapse_key(1, 0); }
constexpr NeuronId target_of_key(std::uint64_t key) { return key % synapse_key(1, 0) / synapse_key(0, 1); }

// Appends the key of the next of some synapses that are in order of source, target and delay. Throws
// InputError if it has too many twins.
void append_key(NeuronId source, NeuronId target, std::vector<std::uint64_t>& keys);

// Each takes 12 of an intervention's bytes.
inline constexpr std::size_t kMostWeightsAtOnce = 1'300'000;
// Of a projection that does not learn, if its weights are set. They are then in every checkpoint.
inline constexpr std::size_t kMostSetSynapses = 1U << 24U;

struct ProjectionChange {
  std::uint32_t projection = 0;
  std::optional<bool> learning;
  std::optional<double> scale;  // multiplies the present weights
  // Instead of that: one for all synapses, or one for each of `synapses`.
  std::vector<float> weights;
  std::vector<std::uint64_t> synapses;  // ascending keys; one that no synapse has changes nothing
  MYELIN_FIELDS(projection, learning, scale, weights, synapses)
};

// The engine counts scattered targets with the cells between them. This gives the keys as it has them.
ProjectionChange with_spanned_targets(ProjectionChange change, const Model& model);
// What is wrong with it. Empty if nothing is.
std::string fault_in(const ProjectionChange& change, const Model& model);
// Such as "set_projection 3 learning=false scale=0.5" or "set_projection 3 weights=0>7:0.25 1>2:0.5".
std::string describe(const ProjectionChange& change);

}  // namespace myelin
