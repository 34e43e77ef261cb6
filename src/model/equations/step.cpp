#include "model/equations/step.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "model/equations/stored_times.h"

namespace myelin::equations {
namespace {

// A variable that goes a smaller share of its way in a step would stall visibly in single precision.
constexpr double kLeastPlainRate = 1.0 / 128;
constexpr float kNeverFired = 1e30F;
constexpr double kStepTolerance = 1e-3;  // Brian2's, in rounding a time down to steps

Value add_state(StepGraph& step, float initial) {
  step.added.push_back(initial);
  return step.graph.leaf(Op::kVariable, step.state_size() - 1);
}

void assign(std::vector<Assignment>& list, Value variable, Value value) {
  list.push_back({variable.node().index, value.id});
}

std::vector<Assignment> as_assignments(const std::vector<Value>& values) {
  std::vector<Assignment> assignments(values.size());
  for (std::uint32_t index = 0; index < values.size(); ++index)
    assignments[index] = {index, values[index].id};
  return assignments;
}

// Returns whether the cell is refractory in this step.
Value add_refractoriness(const OwnCell& cell, StepGraph& step) {
  Graph& graph = step.graph;
  if (!cell.refractory) return graph.number(0);
  const Value given = graph.at(*cell.refractory);
  if (is_condition(given.node().op)) {
    const Value was = add_state(step, 0);
    const Value still = operation(Op::kAnd, was, given);
    assign(step.update, was, still);
    assign(step.reset, was, graph.number(1));
    return still;
  }
  const Value since_spike = add_state(step, kNeverFired);
  assign(step.update, since_spike, since_spike + 1);
  assign(step.reset, since_spike, graph.number(0));
  return operation(Op::kLess, since_spike + 1,
                   operation(Op::kFloor, given / graph.number(step.length) + kStepTolerance));
}

// Adds the arrivals to the variables' values. Those that are `unless refractory` lose them if `deaf` holds.
std::vector<Assignment> with_arrivals(const OwnCell& cell, std::vector<Value> values, Value deaf) {
  Graph& graph = *deaf.graph;
  for (std::uint32_t index = 0; const Receptor& receptor : cell.receptors) {
    const Value arrivals = graph.leaf(Op::kArrivals, index++);
    Value& value = values[receptor.variable];
    value = value + (cell.variables[receptor.variable].unless_refractory
                         ? if_else(deaf, graph.number(0), arrivals)
                         : arrivals);
  }
  return as_assignments(values);
}

// Kahan's summation, in the cells where `is_slow` holds.
Value add_with_remainder(StepGraph& step, Value variable, Value increment, Value is_slow) {
  if (is_slow.is(0) || increment.is(0)) return variable + increment;
  const Value remainder = step.add_remainder(variable.node().index);
  const Value due = increment + remainder;
  const Value sum = variable + due;
  assign(step.update, remainder, (due - (sum - variable)) * is_slow);
  return sum;
}

bool has_exponential_of(Value slope, Value variable) {
  const Graph& graph = *slope.graph;
  std::vector<NodeIndex> exponentials = graph.needed_by({&slope.id, 1});
  std::erase_if(exponentials, [&](NodeIndex id) { return graph.nodes()[id].op != Op::kExp; });
  return std::ranges::binary_search(graph.needed_by(exponentials), variable.id);
}

void begin_with(const std::vector<Assignment>& assignments, StepGraph& step) {
  std::vector<NodeIndex*> roots = {&step.fires};
  for (Assignment& assignment : step.update) roots.push_back(&assignment.value);
  rewrite_after(step.graph, roots, assignments);
}

void add_reset(const OwnCell& cell, StepGraph& step) {
  for (const Assignment& assignment : cell.reset) {
    step.reset.push_back(assignment);
    if (const auto found = step.remainders.find(assignment.variable); found != step.remainders.end())
      step.reset.push_back({found->second, step.graph.number(0).id});
    const std::optional<NodeIndex> slope = cell.variables[assignment.variable].slope;
    if (slope &&
        has_exponential_of(step.graph.at(*slope), step.graph.leaf(Op::kVariable, assignment.variable)))
      step.may_overflow.insert({assignment.variable, step.reset.back().variable});
  }
}

void add_probed(const OwnCell& cell, const std::vector<Assignment>& pending, StepGraph& step) {
  for (std::uint32_t index = 0; index < step.variables; ++index)
    step.probed.push_back(step.graph.leaf(Op::kVariable, index).id);
  for (const NamedExpression& expression : cell.expressions) step.probed.push_back(expression.value);
  std::vector<NodeIndex*> roots(step.probed.size());
  std::iota(roots.begin(), roots.end(), step.probed.data());
  rewrite_after(step.graph, roots, pending);
}

}  // namespace

Value StepGraph::add_remainder(std::uint32_t variable) {
  remainders[variable] = state_size();
  return add_state(*this, 0);
}

StepGraph step_of(const OwnCell& cell, double length,
                  const std::function<std::optional<double>(const StepGraph&, NodeIndex)>& known) {
  StepGraph step{Graph(cell.nodes), length, static_cast<std::uint32_t>(cell.variables.size())};
  Graph& graph = step.graph;
  const Value zero = graph.number(0);
  const Value refractory = add_refractoriness(cell, step);
  Increments increments = integrate(cell, graph, length, refractory);
  step.systems = std::move(increments.systems);

  std::vector<Value> variables;
  std::vector<Value> integrated;
  for (std::uint32_t index = 0; index < step.variables; ++index) {
    const Value variable = variables.emplace_back(graph.leaf(Op::kVariable, index));
    const Value increment = increments.values[index];
    const auto linear = as_linear(graph.at(cell.variables[index].slope.value_or(zero.id)), variable);
    Value is_slow = graph.number(1);
    if (linear && linear->factor.is_constant()) {
      const Value rate = operation(Op::kAbs, linear->factor) * length;
      is_slow = operation(Op::kLess, rate, graph.number(kLeastPlainRate));
      if (const std::optional<double> always = known(step, is_slow.id)) is_slow = graph.number(*always);
    }
    integrated.push_back(add_with_remainder(step, variable, increment, is_slow));
  }

  Value crosses = graph.at(cell.threshold.value_or(zero.id));
  rewrite_after(graph, {&crosses.id}, as_assignments(integrated));
  step.fires = if_else(refractory, zero, crosses).id;

  std::vector<Assignment> own = as_assignments(integrated);
  std::vector<Assignment> pending;  // what is left for the next step to add
  if (takes_arrivals_at_once(cell)) {
    // A cell is refractory from the moment that it fires.
    own = with_arrivals(cell, integrated, cell.refractory ? operation(Op::kOr, refractory, crosses) : zero);
  } else {
    pending = with_arrivals(cell, variables, zero);
  }
  // They go first, so that a value that is not finite is found under its own name.
  step.update.insert(step.update.begin(), own.begin(), own.end());
  begin_with(cell.each_step, step);
  begin_with(pending, step);
  std::erase_if(step.update, [&](const Assignment& each) {
    return each.value == graph.leaf(Op::kVariable, each.variable).id;
  });
  add_reset(cell, step);
  add_probed(cell, pending, step);
  keep_stored_times_precise(cell, step);
  return step;
}

}  // namespace myelin::equations
