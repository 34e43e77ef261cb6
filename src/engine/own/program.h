// Some expressions of a population's step, as instructions for tiles of cells, with the constants that they
// read.
#pragma once

#include "engine/own/assembler.h"
#include "engine/own/scalars.h"
#include "engine/random/random.h"

namespace myelin::engine {

class Program {
 public:
  // What the expressions read in one step.
  struct Moment {
    CellState& state;
    const CellState* arrivals;  // may be null if they are not read
    Column currents;
    std::int64_t step;  // since tick 0
    double time;
    NoiseKey::Draws noise;
  };

  // `step` must outlive this. `slots` are the population's own.
  Program(const equations::StepGraph& step, const ProgramOutputs& outputs, NeuronRange slots);

  // Works out the constants of the cells whose parameters have changed, which at first are all. The
  // parameters, one for all own cells or one for each, must last until the next call.
  void tune(std::span<const Parameters::Values> parameters, std::span<const NeuronRange> changed);

  void bind(const Moment& moment, ProgramFrame& frame) const;
  // As run_instructions().
  bool run(const Moment& moment, NeuronRange slots, ProgramFrame& frame) const;
  // It stays as it is when the state changes.
  float result(std::size_t index, std::uint32_t slot, ProgramFrame& frame) const;

 private:
  // One that has a register.
  struct Leaf {
    equations::Op op;
    std::uint32_t index;
    std::uint32_t to;
  };
  template <class Number>
  struct Constant {
    ColumnOf<Number> column;
    Buffer<Number> storage;
  };
  template <class Number>
  using Constants = std::vector<Constant<Number>>;

  template <class Number>
  void tune(const Scalars& scalars, std::span<const NeuronRange> changed, Constants<Number>& constants) const;
  template <class Number>
  void bind(const Moment& moment, const Constants<Number>& constants, Operands<Number>& operands) const;
  template <class Number>
  void fill_registers(const Moment& moment, NeuronRange slots, Operands<Number>& operands) const;

  const equations::StepGraph& step_;
  NeuronRange slots_;
  Assembly assembly_;
  std::vector<Leaf> leaves_;
  std::vector<equations::NodeIndex> constant_nodes_;
  Constants<float> constants_;
  Constants<double> wide_constants_;  // instead
  std::vector<equations::NodeIndex> timed_nodes_;
  std::vector<std::uint32_t> timed_registers_;
  std::optional<Scalars> timed_;
};

}  // namespace myelin::engine
