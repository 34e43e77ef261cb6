#include "engine/own/program.h"

namespace myelin::engine {
namespace {

using equations::Op;

// Of a variable, of arrivals or of the current.
Column leaf_column(Op op, std::uint32_t index, const Program::Moment& moment) {
  if (op == Op::kCurrent) return moment.currents;
  return {op == Op::kVariable ? moment.state.array(index) : moment.arrivals->arrivals(index), 0, UINT32_MAX};
}

void draw_uniform(std::uint32_t index, const Program::Moment& moment, std::uint32_t first,
                  std::span<float> numbers) {
  std::array<std::uint32_t, kTileSlots> words;
  fill_random(moment.noise.key,
              {first / 4, index, static_cast<std::uint32_t>(moment.noise.counter),
               static_cast<std::uint32_t>(moment.noise.counter >> 32)},
              words.data(), numbers.size());
  make_uniform({words.data(), numbers.size()}, numbers.data());
}

}  // namespace

Program::Program(const equations::StepGraph& step, const ProgramOutputs& outputs, NeuronRange slots)
    : step_(step), slots_(slots), assembly_(assemble(step.graph, outputs, step.is_wide)) {
  for (const Assembly::Operand& operand : assembly_.operands) {
    if (!operand.input) continue;
    const equations::NodeIndex id = *operand.input;
    const equations::Node& node = step.graph.nodes()[id];
    if (!operand.in_register) {
      if ((step.graph.leaves_of(id) & ~equations::kConstants) == 0) constant_nodes_.push_back(id);
    } else if ((step.graph.leaves_of(id) & leaves(Op::kTime)) == 0) {
      leaves_.push_back({node.op, node.index, *operand.in_register});
    } else {
      timed_nodes_.push_back(id);
      timed_registers_.push_back(*operand.in_register);
    }
  }
}

template <class Number>
void Program::tune(const Scalars& scalars, std::span<const NeuronRange> changed,
                   Constants<Number>& constants) const {
  const std::uint32_t origin = round_down(slots_.first, kLanes);
  constants.resize(constant_nodes_.size());
  for (std::size_t index = 0; auto& [column, values] : constants) {
    const std::uint32_t mask = scalars.varies(index++) ? UINT32_MAX : 0;
    const bool is_new = values.size() == 0;
    if (!is_new && column.mask == mask) continue;
    // If one value gives way to many, the cells that have not changed keep it.
    const Number kept = is_new ? 0 : values[slots_.first - origin];
    values = Buffer<Number>(mask != 0 ? slots_.last - origin : kLanes);
    std::fill_n(values.data(), values.size(), kept);
    column = {values.data(), origin, mask};
  }
  for (const NeuronRange cells : changed) {
    scalars.evaluate(cells, 0, [&](std::size_t index, NeuronId cell, double value) {
      auto& [column, values] = constants[index];
      if (column.mask != 0) {
        values[slots_.first - origin + cell] = static_cast<Number>(value);
      } else {
        std::fill_n(values.data(), kLanes, static_cast<Number>(value));
      }
    });
  }
}

void Program::tune(std::span<const Parameters::Values> parameters, std::span<const NeuronRange> changed) {
  const Scalars scalars(step_, constant_nodes_, {parameters});
  step_.is_wide ? tune(scalars, changed, wide_constants_) : tune(scalars, changed, constants_);
  if (!timed_nodes_.empty()) timed_.emplace(step_, timed_nodes_, Scalars::Given{parameters});
}

template <class Number>
void Program::bind(const Moment& moment, const Constants<Number>& constants,
                   Operands<Number>& operands) const {
  const std::size_t room = assembly_.registers * kRegisterPitch;
  if (operands.registers.size() < room) operands.registers = Buffer<Number>(room);
  auto constant = constants.begin();
  const auto column_of = [&](const Assembly::Operand& operand) -> ColumnOf<Number> {
    if (operand.in_register)
      return {&operands.registers[*operand.in_register * kRegisterPitch], 0, kTileSlots - 1};
    if constexpr (std::is_same_v<Number, float>) {
      const equations::Node& node = step_.graph.nodes()[operand.input.value()];
      if (node.op == Op::kVariable || node.op == Op::kArrivals || node.op == Op::kCurrent)
        return leaf_column(node.op, node.index, moment);
    }
    return (constant++)->column;
  };
  operands.columns.clear();
  for (const Assembly::Operand& operand : assembly_.operands) operands.columns.push_back(column_of(operand));
}

void Program::bind(const Moment& moment, ProgramFrame& frame) const {
  frame.state = &moment.state;
  frame.first_rest = step_.is_wide ? step_.state_size() : 0;
  step_.is_wide ? bind(moment, wide_constants_, frame.of<double>())
                : bind(moment, constants_, frame.of<float>());
}

template <class Number>
void Program::fill_registers(const Moment& moment, NeuronRange slots, Operands<Number>& operands) const {
  const auto place = [&](std::size_t in_register, std::uint32_t slot) {
    return &operands.registers[in_register * kRegisterPitch + slot % kTileSlots];
  };
  const std::uint32_t first = round_down(slots.first, kLanes);
  const std::size_t count = round_up(slots.last - first, kLanes);
  for (const auto [op, index, to] : leaves_) {
    const std::span values(place(to, first), count);
    if constexpr (std::is_same_v<Number, float>) {
      draw_uniform(index, moment, first, values);
    } else if (op == Op::kUniform) {
      alignas(64) std::array<float, kTileSlots> drawn;
      draw_uniform(index, moment, first, {drawn.data(), count});
      widen_to(values, {drawn.data(), first, UINT32_MAX}, nullptr, first);
    } else {
      const float* rests = op == Op::kVariable ? moment.state.array(step_.state_size() + index) : nullptr;
      widen_to(values, leaf_column(op, index, moment), rests, first);
    }
  }
  if (timed_) {
    const Scalars& timed = *timed_;
    timed.evaluate({slots.first - slots_.first, slots.last - slots_.first}, moment.time,
                   [&](std::size_t index, NeuronId cell, double value) {
                     std::fill_n(place(timed_registers_[index], slots_.first + cell),
                                 timed.varies(index) ? 1 : slots.size(), static_cast<Number>(value));
                   });
  }
}

bool Program::run(const Moment& moment, NeuronRange slots, ProgramFrame& frame) const {
  step_.is_wide ? fill_registers(moment, slots, frame.of<double>())
                : fill_registers(moment, slots, frame.of<float>());
  return run_instructions(assembly_.code, slots, frame);
}

float Program::result(std::size_t index, std::uint32_t slot, ProgramFrame& frame) const {
  const std::uint32_t operand = assembly_.results[index];
  return step_.is_wide ? static_cast<float>(*frame.of<double>().columns[operand].at(slot))
                       : *frame.of<float>().columns[operand].at(slot);
}

}  // namespace myelin::engine
