#include "engine/own/program.h"

namespace myelin::engine {

using equations::NodeIndex;
using equations::Op;

Program::Program(const equations::StepGraph& step, const std::vector<NodeIndex>& results, NeuronRange slots)
    : step_(step), slots_(slots) {
  const std::vector<equations::Node>& nodes = step.graph.nodes();
  const auto is_input = [&](NodeIndex id) {
    return nodes[id].operands.empty() ||
           (step.graph.leaves_of(id) & ~(equations::kConstants | leaves(Op::kTime))) == 0;
  };
  std::vector<NodeIndex> computed = step.graph.needed_by(results);
  std::erase_if(computed, is_input);
  std::map<NodeIndex, std::uint32_t> reads_left;
  for (const NodeIndex id : results) ++reads_left[id];
  for (const NodeIndex id : computed) {
    for (const NodeIndex operand : nodes[id].operands) ++reads_left[operand];
  }
  std::map<NodeIndex, std::uint32_t> operand_of;
  for (const auto& [id, reads] : reads_left) {
    if (is_input(id)) operand_of[id] = add_input(id);
  }

  std::vector<std::uint32_t> spare;
  const auto emit = [&](Instruction instruction) {
    if (spare.empty()) spare.push_back(registers_++);
    instruction.result = spare.back();
    spare.pop_back();
    code_.push_back(instruction);
    return add_operand(Operand::Kind::kRegister, instruction.result);
  };
  for (const NodeIndex id : computed) {
    Instruction instruction{nodes[id].op};
    for (std::size_t place = 0; const NodeIndex read : nodes[id].operands) {
      instruction.operands[place++] = operand_of[read];
      const auto [kind, index] = operands_[operand_of[read]];
      if (--reads_left[read] == 0 && kind == Operand::Kind::kRegister) spare.push_back(index);
    }
    operand_of[id] = emit(instruction);
  }
  for (const NodeIndex id : results)
    results_.push_back(nodes[id].op == Op::kVariable ? emit({.operands = {operand_of[id]}}) : operand_of[id]);
  constants_.resize(constant_nodes_.size());
  storage_.resize(constant_nodes_.size());
}

std::uint32_t Program::add_operand(Operand::Kind kind, std::uint32_t index) {
  operands_.push_back({kind, index});
  return operands_.size() - 1;
}

std::uint32_t Program::add_input(NodeIndex id) {
  const equations::Node& node = step_.graph.nodes()[id];
  if (node.op == Op::kVariable) return add_operand(Operand::Kind::kVariable, node.index);
  if (node.op == Op::kArrivals) return add_operand(Operand::Kind::kArrivals, node.index);
  if (node.op == Op::kCurrent) return add_operand(Operand::Kind::kCurrent, 0);
  if (node.op == Op::kUniform) {
    draws_.push_back({node.index, registers_});
  } else if ((step_.graph.leaves_of(id) & leaves(Op::kTime)) != 0) {
    timed_nodes_.push_back(id);
    timed_registers_.push_back(registers_);
  } else {
    constant_nodes_.push_back(id);
    return add_operand(Operand::Kind::kConstant, constant_nodes_.size() - 1);
  }
  return add_operand(Operand::Kind::kRegister, registers_++);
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

void Program::bind(const Moment& moment, Frame& frame) const {
  const std::size_t room = std::size_t{registers_} * kTileSlots;
  if (frame.registers.size() < room) frame.registers = Buffer<float>(room);
  const auto column_of = [&](Operand operand) -> Column {
    switch (operand.kind) {
      case Operand::Kind::kRegister:
        return {&frame.registers[std::size_t{operand.index} * kTileSlots], 0, kTileSlots - 1};
      case Operand::Kind::kConstant:
        return constants_[operand.index];
      case Operand::Kind::kVariable:
        return {moment.state.array(operand.index), 0, UINT32_MAX};
      case Operand::Kind::kArrivals:
        return {moment.arrivals->arrivals(operand.index), 0, UINT32_MAX};
      case Operand::Kind::kCurrent:
        break;
    }
    return moment.currents;
  };
  frame.columns.resize(operands_.size());
  std::ranges::transform(operands_, frame.columns.begin(), column_of);
}

void Program::run(const Moment& moment, NeuronRange slots, Frame& frame) const {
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
  run_instructions(code_, frame.columns.data(), slots, frame.registers.data());
}

}  // namespace myelin::engine
