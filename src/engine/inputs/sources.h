#pragma once

#include "engine/buffer.h"
#include "engine/cells/parameters.h"
#include "engine/random/random.h"

namespace myelin::engine {

// A module's spike sources. What they fire depends on the step, and on what sensors and interventions, which
// keep the state, have told them.
class Sources {
 public:
  Sources(const Model& model, const Part& part);

  // Neurons of one population, for one thread at a time. They are in order, and cover the own sources.
  struct Piece {
    std::uint32_t population;
    NeuronRange neurons;
  };
  static constexpr NeuronId kLargestPiece = 8192;
  const std::vector<Piece>& pieces() const { return pieces_; }

  // Ascending, in `room` for kLargestPiece.
  std::span<const NeuronId> fire(const Piece& piece, Step step, Buffer<NeuronId>& room) const;

  void reseed(const NoiseSeeds& seeds) {
    for (Source& source : sources_) source.key.reseed(seeds);
  }

  // The rest is for populations that have own neurons, and counts from the first of those.
  NeuronRange own(std::uint32_t population) const { return sources_[population].own; }

  // SpikeSourcePoisson. The rates that sensors add take effect with follow_rates().
  void tune(std::uint32_t population, const Parameters& parameters, const ParameterChange& change = {});
  std::span<float> added_rates(std::uint32_t population);
  void follow_rates(std::uint32_t population) { follow_rates(population, {0, own(population).size()}); }

  // SpikeSourceArray. Besides its spikes, it fires the neurons whose bits are set in events().
  using Spikes = std::vector<std::pair<Step, NeuronId>>;  // in order, by their module's numbers
  static Spikes spikes_of(const Population& population);
  const Spikes& spikes(std::uint32_t population) const { return sources_[population].spikes; }
  void set_spikes(std::uint32_t population, Spikes spikes) {
    sources_[population].spikes = std::move(spikes);
  }
  std::span<std::uint64_t> events(std::uint32_t population);
  void forget_events();

 private:
  struct Window {
    Step start;
    Step stop;
  };
  struct Source {
    NeuronRange neurons;
    NeuronRange own;
    // SpikeSourcePoisson.
    NoiseKey key;
    Parameters::Values rates;
    std::vector<float> added_rates;
    Buffer<std::int32_t> limits;
    std::vector<Window> windows;  // one for all own neurons, or one for each
    // SpikeSourceArray.
    Spikes spikes;
    std::vector<std::uint64_t> events;
  };

  void follow_rates(std::uint32_t population, NeuronRange some);
  static NeuronId* fire_array(const Source& source, NeuronRange neurons, Step step, NeuronId* fired);
  NeuronId* fire_poisson(const Source& source, NeuronRange neurons, Step step, NeuronId* fired) const;

  std::uint32_t steps_;          // in a tick
  std::vector<Source> sources_;  // by population
  std::vector<Piece> pieces_;
};

}  // namespace myelin::engine
