// What a module reports besides its spikes: actuator values and probed variables.
#pragma once

#include "engine/delivery/fresh_input.h"
#include "engine/plasticity/learning.h"
#include "model/probe_values.h"

namespace myelin::engine {

class Readout {
 public:
  // `groups` holds one for each population, unused for spike sources.
  Readout(const Model& model, const ModuleWiring& wiring, const SlotLayout& layout,
          const std::vector<CellGroup>& groups, const FreshInput* fresh_input);

  std::size_t probe_values() const { return probe_values_; }
  // Takes those of a tick's values that belong to `slots`, and are due at the end of `step`. On any thread.
  void sample(Step step, NeuronRange slots, const CellState& state, std::span<float> values);
  // Completes an output that has the tick's spikes and those values.
  void close(Tick tick, const Learning& learning, TickOutput& output);

  // The filtered value of every channel of every actuator. It is part of the module's state.
  std::vector<double>& rates() { return rates_; }
  const std::vector<double>& rates() const { return rates_; }

 private:
  struct Filter {
    const Actuator* spec;
    std::uint32_t width;                     // of a channel
    double share;                            // of the way to the present value, in one tick
    std::optional<std::size_t> first_total;  // of a variable
  };
  enum class Variable : std::uint8_t { kPotential, kAdaptation, kExcitation, kInhibition };
  struct Sampled {
    const CellGroup* group;
    NeuronRange slots;
    Variable variable;
    std::uint32_t own_index;  // in place of `variable`, for own cells
    NeuronId before;          // of the group's own neurons
    // The rest is the same for the whole group.
    Step interval;
    std::size_t first;  // value or total
    std::size_t row_size;
    NeuronId added_up = 0;  // so many neurons make a total. 0 if each has a value
  };
  struct Reduced {
    const Probe* probe;
    std::size_t first_value;
    std::size_t first_total;  // of cells, with one for each row
  };

  static Variable variable_of(std::string_view name);
  void add_sampled(const Group& own, const std::string& variable, Sampled common, const SlotLayout& layout,
                   const std::vector<CellGroup>& groups);
  void add_up(const Sampled& sampled, NeuronRange slots, const CellState& state,
              std::span<Total> totals) const;
  void sample_weights(const Probe& probe, const Learning& learning, Step step, std::span<float> values) const;
  void filter(const std::vector<NeuronId>& fired, std::span<const Total> totals, std::vector<float>& values);
  float value_of(const Sampled& sampled, std::uint32_t slot, const CellState& state) const;

  std::uint32_t steps_;  // in a tick
  const FreshInput* fresh_input_;
  std::vector<Filter> filters_;
  std::vector<Sampled> sampled_;
  std::vector<Reduced> reduced_;              // all probes that are not by neuron
  std::array<std::vector<Total>, 2> totals_;  // by the tick's parity
  std::vector<std::uint32_t> spikes_;         // by channel, while an actuator is filtered
  std::size_t probe_values_ = 0;
  std::vector<double> rates_;
};

}  // namespace myelin::engine
