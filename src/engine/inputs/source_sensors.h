// The sensors that drive a module's spike sources: those of rates, and those of spikes.
#pragma once

#include <algorithm>

#include "engine/inputs/sources.h"
#include "model/wiring.h"

namespace myelin::engine {

class SourceSensors {
 public:
  SourceSensors(const Model& model, const ModuleWiring& wiring, const Part& part, Sources& sources);

  // One sample for each of the module's sensors, or an empty one. Before the sources fire.
  void take(const std::vector<std::vector<float>>& samples);

  // Whether that would change anything.
  bool acts_on(const std::vector<std::vector<float>>& samples) const {
    return !of_spikes_.empty() ||
           std::ranges::any_of(of_rates_, [&](const Input& input) { return !samples[input.sample].empty(); });
  }

  // The Hz of every channel of every sensor of rates. It is part of the module's state.
  const std::vector<float>& held() const { return held_; }
  void load(std::vector<float> held);

 private:
  // Own neurons of one population, and the index of the first within the sensor's group.
  struct Stretch {
    std::uint32_t population;
    NeuronRange neurons;
    NeuronId index;
  };
  struct Input {
    const Sensor& spec;
    std::size_t sample;
    NeuronId width;  // of a channel
    std::vector<Stretch> stretches;
    std::size_t first_held = 0;
  };

  void add_rates();
  void fire(const Input& input, const std::vector<float>& channels);

  Sources& sources_;
  std::vector<Input> of_rates_;
  std::vector<Input> of_spikes_;
  std::vector<float> held_;
};

}  // namespace myelin::engine
