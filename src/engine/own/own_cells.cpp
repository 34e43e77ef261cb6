#include "engine/own/own_cells.h"

#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <ranges>
#include <utility>

#include "base/errors.h"
#include "model/probe_values.h"
#include "model/wiring.h"

namespace myelin::engine {
namespace {

void for_each_tile(NeuronRange slots, const auto& visit) {
  for (std::uint32_t first = round_down(slots.first, kTileSlots); first < slots.last; first += kTileSlots)
    visit(overlap(slots, {first, first + kTileSlots}));
}

// By their bits, since 1/x tells 0 from -0.
bool differ(const Parameters::Values& a, const Parameters::Values& b, NeuronRange cells) {
  if (a.drawn.size() == 1 && b.drawn.size() == 1) cells = {0, 1};
  for (NeuronId cell = cells.first; cell < cells.last; ++cell) {
    if (std::bit_cast<std::uint64_t>(a[cell]) != std::bit_cast<std::uint64_t>(b[cell])) return true;
  }
  return false;
}

}  // namespace

bool is_settable(const Model& model, ModuleId module) {
  return std::ranges::any_of(model.sensors,
                             [&](const Sensor& sensor) { return sensor.intervenes_in(module); });
}

equations::StepGraph step_of_population(const Population& population, std::uint32_t steps, bool settable,
                                        std::uint32_t numerics) {
  const std::vector<std::string>& names = population.own->parameters;
  std::vector<Parameters::Values> values;
  values.reserve(names.size());
  for (const std::string& name : names) values.push_back({{population.params.at(name).mean()}});
  const auto known = [&](const equations::StepGraph& step, equations::NodeIndex root) {
    std::optional<double> result;
    for (const equations::NodeIndex id : step.graph.needed_by({&root, 1})) {
      const equations::Node& node = step.graph.nodes()[id];
      if (node.op == equations::Op::kParameter &&
          (settable || population.params.at(names[node.index]).kind != Distribution::Kind::kConstant))
        return result;
    }
    Scalars(step, {root}, {values})
        .evaluate({0, 1}, 0, [&](std::size_t /*root*/, NeuronId /*cell*/, double value) { result = value; });
    return result;
  };
  return equations::step_of(*population.own, 1.0 / steps, numerics, known);
}

OwnCells::OwnCells(const Model& model, ModuleId module, std::uint32_t population, const CellGroup& group)
    : module_(model.modules[module]),
      population_(module_.populations[population]),
      cell_(*population_.own),
      slots_(group.slots),
      slot_to_neuron_(group.first_neuron - group.slots.first),
      key_(model, Purpose::kOwnCell, module, population),
      step_(step_of_population(population_, module_.steps, is_settable(model, module), group.numerics)),
      probed_(find_probed(model, module)),
      update_(step_, {.assignments = step_.update, .fires = step_.fires}, slots_),
      reset_(step_, {.assignments = step_.reset}, slots_),
      observation_(step_, {.results = probed_.nodes}, slots_) {}

OwnCells::Probed OwnCells::find_probed(const Model& model, ModuleId module) const {
  Probed probed;
  for (const auto& [group, variable] : observed_variables(model, module)) {
    const Group own = clipped(*group, {slots_.first + slot_to_neuron_, slots_.last + slot_to_neuron_});
    if (own.ranges.empty()) continue;
    probed.ranges.push_back({extent(own).first - slot_to_neuron_, extent(own).last - slot_to_neuron_});
    probed.slots = hull(probed.slots, probed.ranges.back());
    const std::uint32_t index = index_of(variable);
    if (std::ranges::count(probed.indices, index) != 0) continue;
    probed.indices.push_back(index);
    probed.nodes.push_back(step_.probed[index]);
  }
  probed.ranges = united(std::move(probed.ranges));
  probed.values.resize(step_.probed.size());
  for (const std::uint32_t index : probed.indices) probed.values[index] = Buffer<float>(probed.slots.size());
  return probed;
}

void OwnCells::tune(const Parameters& parameters, const ParameterChange& change) {
  std::vector<NeuronRange> changed;
  if (parameters_.empty()) {
    changed.push_back({0, slots_.size()});
    for (const std::string& name : cell_.parameters) parameters_.push_back(parameters[name]);
  }
  for (std::size_t index = 0; index < parameters_.size(); ++index) {
    if (!change.names.empty() && !change.names.contains(cell_.parameters[index])) continue;
    Parameters::Values& before = parameters_[index];
    const Parameters::Values& now = parameters[cell_.parameters[index]];
    if (!change.cells.empty() && now.drawn.size() > 1) {
      before.drawn.resize(now.drawn.size(), before.drawn.front());
      for (const NeuronRange cells : change.cells) {
        std::copy_n(&now.drawn[cells.first], cells.size(), &before.drawn[cells.first]);
        changed.push_back(cells);
      }
      continue;
    }
    for_each_tile({0, slots_.size()}, [&](NeuronRange tile) {
      if (differ(before, now, tile)) changed.push_back(tile);
    });
    before = now;
  }
  changed = united(std::move(changed));
  for (Program* program : {&update_, &reset_, &observation_}) program->tune(parameters_, changed);
}

void OwnCells::store(std::uint32_t array, std::uint32_t slot, double value, CellState& state) const {
  if (step_.is_wide)
    return narrow_to(value, state.array(array)[slot], state.array(step_.state_size() + array)[slot]);
  state.array(array)[slot] = static_cast<float>(value);
}

void OwnCells::set_initial_state(const Parameters& parameters, CellState& state) {
  std::vector<Parameters::Values> values;
  values.reserve(step_.state_size());
  for (const equations::Variable& variable : cell_.variables) {
    values.push_back(population_.initial.contains(variable.name) ? parameters.initial(variable.name)
                                                                 : Parameters::Values{{0}});
  }
  for (std::size_t index = 0; index < values.size(); ++index) {
    const equations::Variable& variable = cell_.variables[index];
    if (!variable.initial || population_.initial.contains(variable.name)) continue;
    std::vector<double> computed;
    Scalars(step_, {*variable.initial}, {parameters_, values})
        .evaluate({0, slots_.size()}, 0,
                  [&](std::size_t /*root*/, NeuronId /*cell*/, double value) { computed.push_back(value); });
    values[index] = {std::move(computed)};
  }
  for (const float added : step_.added) values.push_back({{added}});
  for (std::size_t index = 0; index < values.size(); ++index) {
    for (NeuronId cell = 0; cell < slots_.size(); ++cell) {
      const std::uint32_t slot = slots_.first + cell;
      store(index, slot, values[index][cell], state);
      if (!std::isfinite(state.array(index)[slot]) && !faulty_start_) faulty_start_.emplace(index, slot);
    }
  }
}

NeuronId* OwnCells::advance(Step step, NeuronRange slots, Column currents, CellState& state,
                            const CellState* fresh, NeuronId* fired) {
  thread_local ProgramFrame frame;
  if (replaced_count_ != 0) drop_replaced(slots, state);
  const Program::Moment moment{
      state, &state, currents, step, static_cast<double>(step) / module_.steps, key_.at(step, module_.steps)};
  // A step checks only the variables that it changes.
  if (faulty_start_ && fails_unless_finite) {
    const auto [array, slot] = *faulty_start_;
    if (slot - slots.first < slots.size()) require_finite(array, {slot, slot + 1}, moment);
  }
  frame.fired = fired;
  bool overflowed = false;
  update_.bind(moment, frame);
  for_each_tile(slots, [&](NeuronRange tile) {
    overflowed |= assign(update_, step_.update, moment, tile, frame);
    for (std::size_t receptor = 0; receptor < cell_.receptors.size(); ++receptor)
      std::fill_n(state.arrivals(receptor) + tile.first, tile.size(), 0);
  });
  reset_.bind(moment, frame);
  for (NeuronId& slot : std::span(fired, frame.fired)) {
    overflowed |= assign(reset_, step_.reset, moment, {slot, slot + 1}, frame);
    slot += slot_to_neuron_;
  }
  if (overflowed) {
    for (const std::uint32_t array : step_.may_overflow) require_finite(array, slots, moment);
  }
  const Program::Moment afterwards{
      state, fresh, currents, step, static_cast<double>(step + 1) / module_.steps, moment.noise};
  for (const NeuronRange probed : probed_.ranges) {
    if (!is_empty(overlap(slots, probed))) observe(afterwards, overlap(slots, probed), frame);
  }
  return frame.fired;
}

void OwnCells::drop_replaced(NeuronRange slots, CellState& state) {
  std::size_t dropped = 0;
  for (std::uint32_t slot = slots.first; slot < slots.last; ++slot) {
    const auto receptors = std::exchange(replaced_[slot - slots_.first], {});
    for (std::size_t receptor = 0; receptor < cell_.receptors.size(); ++receptor) {
      if (receptors.test(receptor)) state.arrivals(receptor)[slot] = 0;
    }
    dropped += receptors.count();
  }
  replaced_count_ -= dropped;
}

bool OwnCells::assign(const Program& program, const std::vector<equations::Assignment>& assignments,
                      const Program::Moment& moment, NeuronRange slots, ProgramFrame& frame) const {
  if (program.run(moment, slots, frame) || !fails_unless_finite) return false;
  for (const equations::Assignment& assignment : assignments) {
    if (!step_.may_overflow.contains(assignment.variable)) require_finite(assignment.variable, slots, moment);
  }
  return true;
}

void OwnCells::require_finite(std::uint32_t array, NeuronRange slots, const Program::Moment& moment) const {
  const float* values = moment.state.array(array);
  std::uint32_t slot = slots.first;
  while (slot < slots.last && std::isfinite(values[slot])) ++slot;
  if (slot == slots.last) return;
  throw RunError(
      fmt::format("{} became {} in tick {}, in cell {}.{}[{}] of type \"{}\". Check its equations and "
                  "parameters, or try a shorter step or another method",
                  array < step_.variables ? "the variable " + cell_.variables[array].name : "the state",
                  std::isnan(values[slot]) ? "NaN" : "infinite", moment.step / module_.steps, module_.name,
                  population_.name, slot + slot_to_neuron_ - population_.neurons.first, cell_.name));
}

void OwnCells::observe(const Program::Moment& moment, NeuronRange slots, ProgramFrame& frame) {
  observation_.bind(moment, frame);
  for_each_tile(slots, [&](NeuronRange tile) {
    observation_.run(moment, tile, frame);
    for (std::size_t index = 0; index < probed_.indices.size(); ++index) {
      for (std::uint32_t slot = tile.first; slot < tile.last; ++slot) {
        const float result = observation_.result(index, slot, frame);
        // Processors do not agree on a NaN's bits.
        probed_.values[probed_.indices[index]][slot - probed_.slots.first] =
            std::isnan(result) ? NAN : result;
      }
    }
  });
}

std::uint32_t OwnCells::index_of(std::string_view name) const {
  const auto variable = std::ranges::find(cell_.variables, name, &equations::Variable::name);
  if (variable != cell_.variables.end()) return variable - cell_.variables.begin();
  return step_.variables + (std::ranges::find(cell_.expressions, name, &equations::NamedExpression::name) -
                            cell_.expressions.begin());
}

std::vector<std::size_t> OwnCells::arrays_of(std::uint32_t variable) const {
  std::vector<std::size_t> arrays = {variable};
  if (step_.is_wide) arrays.push_back(step_.state_size() + variable);
  if (const auto remainder = step_.remainders.find(variable); remainder != step_.remainders.end())
    arrays.push_back(remainder->second);
  return arrays;
}

void OwnCells::take_over(const OwnCells& former, const CellState& from, NeuronRange slots,
                         CellState& state) const {
  const auto copy = [&](std::size_t source, std::size_t array) {
    std::copy_n(from.array(source) + slots.first, slots.size(), state.array(array) + slots.first);
  };
  const auto take = [&](std::uint32_t source, std::uint32_t variable) {
    const std::vector<std::size_t> sources = former.arrays_of(source);
    const std::vector<std::size_t> arrays = arrays_of(variable);
    copy(sources[0], arrays[0]);
    if (arrays.size() == 1) return;
    std::fill_n(state.array(arrays[1]) + slots.first, slots.size(), 0);
    if (sources.size() > 1 && step_.is_wide == former.step_.is_wide) copy(sources[1], arrays[1]);
  };
  for (std::uint32_t variable = 0; variable < step_.variables; ++variable) {
    const std::uint32_t source = former.index_of(cell_.variables[variable].name);
    if (source < former.step_.variables) take(source, variable);
  }
  // What is left is for refractoriness: a count and a flag, which their first values tell apart.
  const auto others = [](const equations::StepGraph& step) {
    std::map<float, std::uint32_t> variables;
    for (std::uint32_t variable = step.variables; variable < step.state_size(); ++variable) {
      if (std::ranges::count(std::views::values(step.remainders), variable) == 0)
        variables[step.added[variable - step.variables]] = variable;
    }
    return variables;
  };
  const std::map<float, std::uint32_t> sources = others(former.step_);
  if (sources.empty()) return;
  for (const auto& [role, variable] : others(step_)) {
    if (!sources.contains(role))
      throw InputError(fmt::format(
          "the cells of {}.{} are refractory in another way than in the parent, so that state cannot be "
          "carried over: keep a period a period, and a condition a condition, and add no assignment that is "
          "`unless refractory`",
          module_.name, population_.name));
    take(sources.at(role), variable);
  }
}

void OwnCells::absorb_arrivals(NeuronRange slots, CellState& state) const {
  for (std::size_t receptor = 0; receptor < cell_.receptors.size(); ++receptor) {
    const std::uint32_t variable = cell_.receptors[receptor].variable;
    for (std::uint32_t slot = slots.first; slot < slots.last; ++slot) {
      const double arrived = std::exchange(state.arrivals(receptor)[slot], 0.0F);
      if (arrived != 0) store(variable, slot, state.array(variable)[slot] + arrived, state);
    }
  }
}

void OwnCells::set(std::uint32_t variable, std::uint32_t slot, double value, CellState& state) {
  for (std::uint32_t receptor = 0; receptor < cell_.receptors.size(); ++receptor) {
    if (cell_.receptors[receptor].variable != variable || !responds_next_tick(population_.cell)) continue;
    replaced_.resize(slots_.size());
    if (!replaced_[slot - slots_.first].test(receptor)) ++replaced_count_;
    replaced_[slot - slots_.first].set(receptor);
  }
  store(variable, slot, value, state);
  if (const auto remainder = step_.remainders.find(variable); remainder != step_.remainders.end())
    state.array(remainder->second)[slot] = 0;
}

}  // namespace myelin::engine
