#include "engine/own/lane_program.h"

namespace myelin::engine {

LaneProgram::LaneProgram(const equations::StepGraph& step, std::vector<equations::NodeIndex> results,
                         std::span<const Parameters::Values> parameters)
    : assembly_(assemble(step.graph, {.results = std::move(results)}, true)) {
  std::vector<equations::NodeIndex> constants;
  for (const auto& [input, in_register] : assembly_.operands) {
    if (!input) continue;
    if (in_register) {
      inputs_.push_back(step.graph.nodes()[*input].index);
      input_places_.push_back(*in_register * kRegisterPitch);
    } else {
      constants.push_back(*input);
    }
  }
  for (const std::uint32_t operand : assembly_.results)
    result_places_.push_back(assembly_.operands[operand].in_register.value() * kRegisterPitch);
  constants_ = Buffer<double>(constants.size() * kLanes);
  Scalars(step, constants, {parameters}).evaluate({0, 1}, 0, [&](std::size_t index, NeuronId, double value) {
    std::fill_n(&constants_[index * kLanes], kLanes, value);
  });
}

ProgramFrame& LaneProgram::bound_frame() const {
  thread_local ProgramFrame frame{.first_rest = 1};
  auto& [registers, columns] = frame.of<double>();
  registers.grow(assembly_.registers * kRegisterPitch);
  columns.resize(std::max(columns.size(), assembly_.operands.size()));
  const double* constant = constants_.data();
  for (std::size_t index = 0; const Assembly::Operand& operand : assembly_.operands) {
    columns[index++] =
        operand.in_register
            ? ColumnOf<double>{&registers[*operand.in_register * kRegisterPitch], 0, kTileSlots - 1}
            : ColumnOf<double>{std::exchange(constant, constant + kLanes), 0, 0};
  }
  return frame;
}

}  // namespace myelin::engine
