// A population of cells that the model defines by equations. Their variables are the first arrays of
// CellState.
#pragma once

#include <atomic>
#include <bitset>

#include "engine/own/program.h"

namespace myelin::engine {

// Whether it takes interventions.
bool is_settable(const Model& model, ModuleId module);

// It is the same in every part.
equations::StepGraph step_of_population(const Population& population, std::uint32_t steps,
                                        bool settable = false, std::uint32_t numerics = kNumericsVersion);

class OwnCells {
 public:
  // `group` has the own slots. It is ready once it is tuned.
  OwnCells(const Model& model, ModuleId module, std::uint32_t population, const CellGroup& group);
  OwnCells(const OwnCells&) = delete;
  OwnCells& operator=(const OwnCells&) = delete;

  void tune(const Parameters& parameters, const ParameterChange& change);
  void set_initial_state(const Parameters& parameters, CellState& state);

  // As advance_cells. `fresh` has the sums of FreshInput, if a probe needs them. Throws RunError if a
  // variable stops being finite.
  NeuronId* advance(Step step, NeuronRange slots, Column currents, CellState& state, const CellState* fresh,
                    NeuronId* fired);

  // Counts the variables, and then the expressions.
  std::uint32_t index_of(std::string_view name) const;
  // At the end of the last step, for what the model probes.
  float probed(std::uint32_t index, std::uint32_t slot) const {
    return probed_.values[index][slot - probed_.slots.first];
  }
  // Those of CellState that hold it.
  std::vector<std::size_t> arrays_of(std::uint32_t variable) const;
  // Between steps.
  void set(std::uint32_t variable, std::uint32_t slot, double value, CellState& state);

  // Takes the variables that have the same names in an edited model's parent.
  void take_over(const OwnCells& former, const CellState& from, NeuronRange slots, CellState& state) const;
  // Adds the arrivals to their receptors' variables, as the next step would first do. A saved state has none.
  void absorb_arrivals(NeuronRange slots, CellState& state) const;

  bool fails_unless_finite = true;

  void reseed(const NoiseSeeds& seeds) { key_.reseed(seeds); }

 private:
  struct Probed {
    std::vector<std::uint32_t> indices;
    std::vector<equations::NodeIndex> nodes;
    std::vector<NeuronRange> ranges;    // of slots
    NeuronRange slots;                  // around those
    std::vector<Buffer<float>> values;  // by index
  };

  Probed find_probed(const Model& model, ModuleId module) const;
  void store(std::uint32_t array, std::uint32_t slot, double value, CellState& state) const;
  void drop_replaced(NeuronRange slots, CellState& state);
  // Returns whether a value may have overflowed that a reset may yet replace.
  bool assign(const Program& program, const std::vector<equations::Assignment>& assignments,
              const Program::Moment& moment, NeuronRange slots, ProgramFrame& frame) const;
  void require_finite(std::uint32_t array, NeuronRange slots, const Program::Moment& moment) const;
  void observe(const Program::Moment& moment, NeuronRange slots, ProgramFrame& frame);

  const ModuleSpec& module_;
  const Population& population_;
  const equations::OwnCell& cell_;
  const NeuronRange slots_;
  const NeuronId slot_to_neuron_;
  NoiseKey key_;
  const equations::StepGraph step_;
  std::optional<std::pair<std::uint32_t, std::uint32_t>>
      faulty_start_;  // an array and slot that began as no number
  Probed probed_;
  std::vector<Parameters::Values> parameters_;
  Program update_;
  Program reset_;
  Program observation_;
  // A value that is set replaces the arrivals that the next step would still add. For each own cell, this has
  // a bit for each such receptor, until that step.
  std::vector<std::bitset<equations::kMostReceptors>> replaced_;
  std::atomic<std::size_t> replaced_count_ = 0;  // of those bits
};

}  // namespace myelin::engine
