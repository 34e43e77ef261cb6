// What a module reports besides its spikes: actuator values and probed variables.
#pragma once

#include "engine/delivery/fresh_input.h"
#include "engine/engine.h"

namespace myelin::engine {

class Readout {
 public:
  // `groups` holds one for each population, unused for spike sources.
  Readout(const Model& model, const ModuleWiring& wiring, const SlotLayout& layout,
          const std::vector<CellGroup>& groups, const FreshInput* fresh_input);

  std::size_t probe_values() const { return probe_values_; }
  // Writes those of a tick's probed values that belong to `slots`, and are due at the end of `step`.
  void sample(Step step, NeuronRange slots, const CellState& state, std::span<float> values) const;
  // Overwrites `values` with the actuators', after a tick with these spikes.
  void filter(const std::vector<NeuronId>& fired, std::vector<float>& values);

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
    std::size_t first_value;  // in the probe's first row
    std::size_t row_size;
    Step interval;
    std::uint32_t own_index;  // in place of `variable`, for own cells
  };

  static Variable variable_of(const Probe& probe);
  float value_of(const Sampled& sampled, std::uint32_t slot, const CellState& state) const;

  std::uint32_t steps_;  // in a tick
  const FreshInput* fresh_input_;
  std::vector<Filter> filters_;
  std::vector<Sampled> sampled_;
  std::size_t probe_values_ = 0;
  std::vector<double> rates_;
};

}  // namespace myelin::engine
