#include "engine/own/program.h"

namespace myelin::engine {

using equations::Op;

Program::Program(const equations::StepGraph& step, const ProgramOutputs& outputs, NeuronRange slots)
    : step_(step), slots_(slots), assembly_(assemble(step.graph, outputs)) {
  for (const Assembly::Operand& operand : assembly_.operands) {
    if (!operand.input) continue;
    const equations::NodeIndex id = *operand.input;
    const equations::Node& node = step.graph.nodes()[id];
    if (!operand.in_register) {
      if ((step.graph.leaves_of(id) & ~equations::kConstants) == 0) constant_nodes_.push_back(id);
    } else if (node.op == Op::kUniform) {
      draws_.push_back({node.index, *operand.in_register});
    } else {
      timed_nodes_.push_back(id);
      timed_registers_.push_back(*operand.in_register);
    }
  }
  constants_.resize(constant_nodes_.size());
  storage_.resize(constant_nodes_.size());
}

void Program::tune(std::span<const Parameters::Values> parameters, std::span<const NeuronRange> changed) {
  const Scalars scalars(step_, constant_nodes_, {parameters});
  const std::uint32_t origin = round_down(slots_.first, kLanes);
  for (std::size_t index = 0; index < constants_.size(); ++index) {
    const std::uint32_t mask = scalars.varies(index) ? UINT32_MAX : 0;
    Buffer<float>& values = storage_[index];
    const bool is_new = values.size() == 0;
    if (!is_new && constants_[index].mask == mask) continue;
    // If one value gives way to many, the cells that have not changed keep it.
    const float kept = is_new ? 0 : values[slots_.first - origin];
    values = Buffer<float>(mask != 0 ? slots_.last - origin : kLanes);
    std::fill_n(values.data(), values.size(), kept);
    constants_[index] = {values.data(), origin, mask};
  }
  for (const NeuronRange cells : changed) {
    scalars.evaluate(cells, 0, [&](std::size_t index, NeuronId cell, double value) {
      if (constants_[index].mask != 0) {
        storage_[index][slots_.first - origin + cell] = static_cast<float>(value);
      } else {
        std::fill_n(storage_[index].data(), kLanes, static_cast<float>(value));
      }
    });
  }
  if (!timed_nodes_.empty()) timed_.emplace(step_, timed_nodes_, Scalars::Given{parameters});
}

void Program::bind(const Moment& moment, ProgramFrame& frame) const {
  const std::size_t room = std::size_t{assembly_.registers} * kTileSlots;
  if (frame.registers.size() < room) frame.registers = Buffer<float>(room);
  frame.state = &moment.state;
  auto constant = constants_.begin();
  const auto column_of = [&](const Assembly::Operand& operand) -> Column {
    if (operand.in_register)
      return {&frame.registers[std::size_t{*operand.in_register} * kTileSlots], 0, kTileSlots - 1};
    const equations::Node& node = step_.graph.nodes()[operand.input.value()];
    if (node.op == Op::kVariable) return {moment.state.array(node.index), 0, UINT32_MAX};
    if (node.op == Op::kArrivals) return {moment.arrivals->arrivals(node.index), 0, UINT32_MAX};
    return node.op == Op::kCurrent ? moment.currents : *constant++;
  };
  frame.columns.clear();
  for (const Assembly::Operand& operand : assembly_.operands) frame.columns.push_back(column_of(operand));
}

bool Program::run(const Moment& moment, NeuronRange slots, ProgramFrame& frame) const {
  const auto place = [&](std::size_t in_register, std::uint32_t slot) {
    return &frame.registers[in_register * kTileSlots + slot % kTileSlots];
  };
  for (const auto [index, to] : draws_) {
    const std::uint32_t first = round_down(slots.first, kLanes);
    const std::size_t count = round_up(slots.last - first, kLanes);
    std::array<std::uint32_t, kTileSlots> words;
    fill_random(moment.key,
                {first / 4, index, static_cast<std::uint32_t>(moment.step),
                 static_cast<std::uint32_t>(moment.step >> 32)},
                words.data(), count);
    make_uniform({words.data(), count}, place(to, first));
  }
  if (timed_) {
    const Scalars& timed = *timed_;
    timed.evaluate({slots.first - slots_.first, slots.last - slots_.first}, moment.time,
                   [&](std::size_t index, NeuronId cell, double value) {
                     std::fill_n(place(timed_registers_[index], slots_.first + cell),
                                 timed.varies(index) ? 1 : slots.size(), static_cast<float>(value));
                   });
  }
  return run_instructions(assembly_.code, slots, frame);
}

}  // namespace myelin::engine
