// The variables that each synapse keeps under an own rule, and its random numbers.
#pragma once

#include "engine/plasticity/own/own_rule.h"

namespace myelin::engine {

class OwnSynapses {
 public:
  // `weights` are by place.
  OwnSynapses(const RuleContext& context, const OwnRule& rule, Buffer<double> weights);

  // Whether a synapse's draws need a call of draw().
  bool draws() const { return identities_.size() > 0; }
  // Above 0 and below 1. It follows from the synapse's source, delay and target, from how many synapses with
  // the same three precede it, and from these, so no part needs another's synapses.
  double draw(std::uint32_t place, Tick tick, std::uint32_t index, std::uint32_t repeat) const;
  void reseed(const NoiseSeeds& seeds);

  std::vector<Buffer<double>> columns;  // the weights first, and each by place

 private:
  void identify(const RuleContext& context);
  std::uint64_t salt_of(std::uint64_t seed) const;

  const std::uint64_t models_seed_;
  const std::uint32_t steps_;  // in a tick
  Buffer<std::uint64_t> identities_;
  std::vector<std::pair<Tick, std::uint64_t>> salts_;  // of the model's reseedings, the last first
  std::optional<std::pair<Tick, std::uint64_t>> reset_salt_;
};

}  // namespace myelin::engine
