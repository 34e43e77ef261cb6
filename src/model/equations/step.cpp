#include "model/equations/step.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "model/equations/feedback.h"
#include "model/equations/stored_times.h"

namespace myelin::equations {
namespace {

// A variable that goes a smaller share of its way in a step would stall visibly in single precision.
constexpr double kLeastPlainRate = 1.0 / 128;
constexpr float kNeverFired = 1e30F;
constexpr double kMostCounted = 0x1p24;  // by adding 1 to a float
constexpr double kStepTolerance = 1e-3;  // Brian2's, in rounding a time down to steps

Value add_state(StepGraph& step, float initial) {
  step.added.push_back(initial);
  return step.graph.leaf(Op::kVariable, step.state_size() - 1);
}

void assign(std::vector<Assignment>& list, Value variable, Value value) {
  list.push_back({variable.node().index, value.id});
}

// A variable that is added to. In the cells where `is_slow` holds, that is Kahan's summation.
class RunningSum {
 public:
  RunningSum(StepGraph& step, Value variable, Value is_slow)
      : value_(variable), is_slow_(is_slow), is_plain_(step.is_wide || is_slow.is(0)) {
    if (!is_plain_) kept_ = remainder_ = step.add_remainder(variable.node().index);
  }

  Value value() const { return value_; }
  void add_plainly(Value increment) { value_ = value_ + increment; }
  void add(Value increment) {
    if (is_plain_ || increment.is(0)) return add_plainly(increment);
    const Value due = increment + remainder_;
    const Value sum = value_ + due;
    remainder_ = (due - (sum - value_)) * is_slow_;
    value_ = sum;
  }
  void assign_remainder(std::vector<Assignment>& list) const {
    if (!is_plain_) assign(list, kept_, remainder_);
  }

 private:
  Value value_;
  Value is_slow_;
  bool is_plain_;
  Value kept_;  // the state that has the remainder
  Value remainder_;
};

std::vector<Assignment> as_assignments(const std::vector<RunningSum>& variables) {
  std::vector<Assignment> assignments(variables.size());
  for (std::uint32_t index = 0; index < variables.size(); ++index)
    assignments[index] = {index, variables[index].value().id};
  for (const RunningSum& variable : variables) variable.assign_remainder(assignments);
  return assignments;
}

// Makes a number of a constant that all cells have for the whole run.
using Settle = std::function<Value(Value)>;

Value is_within_period(Value period, std::uint32_t numerics, const Settle& settle, StepGraph& step) {
  Graph& graph = step.graph;
  Value steps = operation(Op::kFloor, period / graph.number(step.length) + kStepTolerance);
  Value is_long = graph.number(0);
  if (numerics >= 4) {
    // No period, however long, holds a cell that has never fired.
    const Value most = graph.number(kNeverFired / 2);
    steps = if_else(operation(Op::kLess, most, steps), most, steps);
    is_long = steps.is_constant() ? settle(operation(Op::kLess, graph.number(kMostCounted), steps))
                                  : graph.number(1);
  }
  const Value since_spike = add_state(step, kNeverFired);
  RunningSum count(step, since_spike, is_long);
  count.add(graph.number(1));
  std::vector<Assignment> counted;
  assign(counted, since_spike, count.value());
  count.assign_remainder(counted);
  for (const Assignment& assignment : counted) {
    step.update.push_back(assignment);
    step.reset.push_back({assignment.variable, graph.number(0).id});
  }
  return operation(Op::kLess, count.value(), steps);
}

// Returns whether the cell is refractory in this step, and tells `each_step` whether it was in the last.
Value add_refractoriness(const OwnCell& cell, std::uint32_t numerics, const Settle& settle,
                         std::vector<Assignment>& each_step, StepGraph& step) {
  Graph& graph = step.graph;
  if (!cell.refractory) return graph.number(0);
  std::vector<NodeIndex*> guarded;
  for (Assignment& assignment : each_step) {
    if (graph.at(assignment.value).uses(leaves(Op::kWasRefractory))) guarded.push_back(&assignment.value);
  }
  const Value given = graph.at(*cell.refractory);
  const bool is_period = !is_condition(given.node().op);
  if (is_period && guarded.empty()) return is_within_period(given, numerics, settle, step);
  const Value was = add_state(step, 0);
  const Value still =
      is_period ? is_within_period(given, numerics, settle, step) : operation(Op::kAnd, was, given);
  assign(step.update, was, still);
  assign(step.reset, was, graph.number(1));
  rewrite(graph, guarded, [&](Value part) { return part.node().op == Op::kWasRefractory ? was : part; });
  return still;
}

// Variables that are `unless refractory` lose them if `deaf` holds.
void add_arrivals(const OwnCell& cell, std::uint32_t numerics, Value deaf,
                  std::vector<RunningSum>& variables) {
  Graph& graph = *deaf.graph;
  for (std::uint32_t index = 0; const Receptor& receptor : cell.receptors) {
    const Value arrivals = graph.leaf(Op::kArrivals, index++);
    const Value taken = cell.variables[receptor.variable].unless_refractory
                            ? if_else(deaf, graph.number(0), arrivals)
                            : arrivals;
    RunningSum& variable = variables[receptor.variable];
    numerics >= 4 ? variable.add(taken) : variable.add_plainly(taken);
  }
}

// By its own coefficient.
Value is_slow_alone(Value slope, Value variable, double length, const Settle& settle) {
  const auto linear = as_linear(slope, variable);
  if (!linear || !linear->factor.is_constant()) return slope.graph->number(1);
  const Value rate = operation(Op::kAbs, linear->factor) * length;
  return settle(operation(Op::kLess, rate, slope.graph->number(kLeastPlainRate)));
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
    if (slope && variables_under(step.graph, *slope, {Op::kExp}).test(assignment.variable))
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

StepGraph step_of(const OwnCell& cell, double length, std::uint32_t numerics,
                  const std::function<std::optional<double>(const StepGraph&, NodeIndex)>& known) {
  StepGraph step{Graph(cell.nodes), length, static_cast<std::uint32_t>(cell.variables.size())};
  Graph& graph = step.graph;
  const Value zero = graph.number(0);
  const Settle settle = [&](Value constant) {
    const std::optional<double> always = known(step, constant.id);
    return always ? graph.number(*always) : constant;
  };
  const Feedback feedback = numerics >= 4 ? feedback_in(cell, graph) : Feedback{};
  step.is_wide = feedback.direct.any();
  std::vector<Assignment> each_step = cell.each_step;
  const Value refractory = add_refractoriness(cell, numerics, settle, each_step, step);
  Increments increments = integrate(cell, graph, length, refractory, numerics);
  step.systems = std::move(increments.systems);

  std::vector<RunningSum> variables;
  std::vector<RunningSum> integrated;
  for (std::uint32_t index = 0; index < step.variables; ++index) {
    const Value variable = graph.leaf(Op::kVariable, index);
    const Value slope = graph.at(cell.variables[index].slope.value_or(zero.id));
    Value is_slow = zero;
    if (!increments.values[index].is(0) || (numerics >= 4 && receives(cell, index)))
      is_slow = feedback.any.test(index) ? graph.number(1) : is_slow_alone(slope, variable, length, settle);
    variables.emplace_back(step, variable, is_slow);
    integrated.emplace_back(variables.back()).add(increments.values[index]);
  }

  Value crosses = graph.at(cell.threshold.value_or(zero.id));
  rewrite_after(graph, {&crosses.id}, as_assignments(integrated));
  step.fires = if_else(refractory, zero, crosses).id;

  std::vector<Assignment> pending;  // what is left for the next step to add
  if (takes_arrivals_at_once(cell)) {
    // A cell is refractory from the moment that it fires.
    add_arrivals(cell, numerics, cell.refractory ? operation(Op::kOr, refractory, crosses) : zero,
                 integrated);
  } else {
    add_arrivals(cell, numerics, zero, variables);
    pending = as_assignments(variables);
  }
  // They go first, so that a value that is not finite is found under its own name.
  const std::vector<Assignment> own = as_assignments(integrated);
  step.update.insert(step.update.begin(), own.begin(), own.end());
  begin_with(each_step, step);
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
