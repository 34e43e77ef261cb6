// Carrying a part's state over into a fork with an edited model. See model/carried.h.
#pragma once

#include "engine/engine.h"
#include "model/projection_change.h"

namespace myelin {

// By index in the edited model: that in the parent's, if its state carries over as it is.
struct Kinship {
  using Origins = std::vector<std::optional<std::uint32_t>>;
  Origins modules;  // which have the same populations
  Origins parts;
  Origins projections;
  Origins sensors;
  Origins actuators;
  // Projections with the same wiring and another rule, and their indices in the parent. They keep only
  // weights, and the spikes that are under way.
  std::map<std::uint32_t, std::uint32_t> with_other_rule;
  // Of projections that learn by another rule now. The model declares their weights, for a reset. Their keys
  // are the engine's.
  std::vector<ProjectionChange> kept_weights;
};

// What one of the parent's links has carried in one of the last kMaxDelay + 1 ticks.
using SentSpikes = std::function<std::vector<NeuronId>(const Link& link, Tick sent)>;

// The first state of a part of `edited`, from the engine that it had in the parent, which is at the fork's
// tick.
Bytes carry_state(const Engine& parent, const SentSpikes& sent, const Model& edited, const Wiring& wiring,
                  ModuleId part, const Kinship& kinship, std::uint32_t numerics, Parallel& parallel);
// Of all a module's parts, in order.
CarriedState join_states(const std::vector<Bytes>& states);

namespace engine {

// For a model that has `carried`.
std::unique_ptr<Engine> build_dormant(const Model& model, const Wiring& wiring, ModuleId part,
                                      const EngineOptions& options, Parallel& parallel);

// Those that its link carries.
std::vector<NeuronId> crossing(const Link& link, std::vector<NeuronId> spikes);

}  // namespace engine
}  // namespace myelin
