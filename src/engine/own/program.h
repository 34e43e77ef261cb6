// Some expressions of a population's step, as instructions for tiles of cells. How they are scheduled here
// changes no bits.
#pragma once

#include "engine/own/program_kernels.h"
#include "engine/own/scalars.h"
#include "engine/random.h"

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
    const Key& key;
  };
  // One thread's registers, and where it finds each operand.
  struct Frame {
    Buffer<float> registers;
    std::vector<Column> columns;
  };

  // `step` must outlive this. `slots` are the population's own.
  Program(const equations::StepGraph& step, const std::vector<equations::NodeIndex>& results,
          NeuronRange slots);

  // Works out the constants of the cells whose parameters have changed, which at first are all. The
  // parameters, one for all own cells or one for each, must last until the next call.
  void tune(std::span<const Parameters::Values> parameters, std::span<const NeuronRange> changed);

  void bind(const Moment& moment, Frame& frame) const;
  // For some slots of one tile.
  void run(const Moment& moment, NeuronRange slots, Frame& frame) const;
  // It stays as it is when the state changes.
  Column result(std::size_t index, const Frame& frame) const { return frame.columns[results_[index]]; }

 private:
  struct Operand {
    enum class Kind : std::uint8_t { kRegister, kConstant, kVariable, kArrivals, kCurrent };
    Kind kind;
    std::uint32_t index;
  };
  struct Draw {
    std::uint32_t index;
    std::uint32_t to;  // a register
  };

  std::uint32_t add_operand(Operand::Kind kind, std::uint32_t index);
  // For a node that no instruction works out.
  std::uint32_t add_input(equations::NodeIndex id);

  const equations::StepGraph& step_;
  NeuronRange slots_;
  std::vector<Operand> operands_;
  std::vector<Instruction> code_;
  std::vector<std::uint32_t> results_;  // operands
  std::uint32_t registers_ = 0;
  std::vector<Draw> draws_;
  std::vector<equations::NodeIndex> constant_nodes_;
  std::vector<Column> constants_;
  std::vector<Buffer<float>> storage_;  // of those
  std::vector<equations::NodeIndex> timed_nodes_;
  std::vector<std::uint32_t> timed_registers_;
  std::optional<Scalars> timed_;
};

}  // namespace myelin::engine
