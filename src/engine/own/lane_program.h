// Some expressions as instructions for *lanes*: any values that the caller lines up, in double precision.
#pragma once

#include "engine/own/assembler.h"
#include "engine/own/scalars.h"

namespace myelin::engine {

class LaneProgram {
 public:
  LaneProgram() = default;
  // The leaves of `results` are constants, with one value for each parameter, and variables.
  LaneProgram(const equations::StepGraph& step, std::vector<equations::NodeIndex> results,
              std::span<const Parameters::Values> parameters);

  // The variables that it reads.
  const std::vector<std::uint32_t>& inputs() const { return inputs_; }

  // For up to kTileSlots lanes. Calls fill(variable, values) for each input, and then take(index, values) for
  // each result. Both may use the values up to the next multiple of kLanes.
  void run(std::uint32_t lanes, const auto& fill, const auto& take) const {
    ProgramFrame& frame = bound_frame();
    double* const registers = frame.of<double>().registers.data();
    for (std::size_t index = 0; index < inputs_.size(); ++index)
      fill(inputs_[index], registers + input_places_[index]);
    run_instructions(assembly_.code, {0, static_cast<std::uint32_t>(round_up(lanes, 2 * kLanes))}, frame);
    for (std::size_t index = 0; index < result_places_.size(); ++index)
      take(index, static_cast<const double*>(registers + result_places_[index]));
  }

 private:
  ProgramFrame& bound_frame() const;  // this thread's

  Assembly assembly_;
  std::vector<std::uint32_t> inputs_;
  // Among the values of all registers.
  std::vector<std::size_t> input_places_;
  std::vector<std::size_t> result_places_;
  Buffer<double> constants_;  // a vector for each operand that has no register
};

}  // namespace myelin::engine
