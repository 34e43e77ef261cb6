// What a module reports besides its spikes: actuator values and probed variables.
#pragma once

#include "engine/engine.h"
#include "engine/fresh_input.h"

namespace myelin::engine {

class Readout {
 public:
  // `groups` holds one for each population, unused for spike sources.
  Readout(const Model& model, const ModuleWiring& wiring, const SlotLayout& layout,
          const std::vector<CellGroup>& groups, const FreshInput* fresh_input);

  // Takes the spikes from `output`, and fills in its actuators and probes.
  void read(const CellState& state, TickOutput& output);

  // The filtered rate of every channel of every actuator. It is part of the module's state.
  std::vector<double>& rates() { return rates_; }
  const std::vector<double>& rates() const { return rates_; }

 private:
  struct Filter {
    NeuronRange neurons;
    std::uint32_t width;  // of a channel
    double share;         // of the way to the present rate, in one tick
  };
  enum class Variable : std::uint8_t { kPotential, kAdaptation, kExcitation, kInhibition };
  struct Sampled {
    const CellGroup* group;
    NeuronRange slots;
    Variable variable;
  };

  static Variable variable_of(const Probe& probe);
  void sample(const Sampled& sampled, const CellState& state, std::vector<float>& values) const;

  const FreshInput* fresh_input_;
  std::vector<Filter> filters_;
  std::vector<Sampled> sampled_;
  std::vector<double> rates_;
};

}  // namespace myelin::engine
