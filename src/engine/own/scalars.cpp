#include "engine/own/scalars.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "engine/numerics.h"
#include "engine/own/program_kernels.h"

namespace myelin::engine {
namespace {

using equations::NodeIndex;
using equations::Op;

// The C library's sine may differ between machines.
double sine_of_turns(double turns) {
  double near = turns - std::round(turns);
  if (std::abs(near) > 0.25) near = std::copysign(0.5, near) - near;
  const double angle = 2 * std::numbers::pi * near;
  double series = 1;
  for (int power = 22; power > 0; power -= 2) series = 1 - series * (angle * angle / (power * (power + 1)));
  return angle * series;
}

double scalar_result(Op op, double a, double b) {
  constexpr double kTurn = 2 * std::numbers::pi;
  const auto truth = [](bool holds) { return holds ? 1.0 : 0.0; };
  switch (op) {
    case Op::kNegate:
      return -a;
    case Op::kAbs:
      return std::abs(a);
    case Op::kSqrt:
      return std::sqrt(a);
    case Op::kFloor:
      return std::floor(a);
    case Op::kExp:
      return std::isnan(a) ? a : exp(a);
    case Op::kExprel:
      return std::isnan(a) ? a : exp_slope(a);
    case Op::kLog:
      return a > 0 && std::isfinite(a) ? log(a) : std::log(a);
    case Op::kLog10:
      return log10_of(a);
    case Op::kSin:
      return sine_of_turns(a / kTurn);
    case Op::kCos:
      return sine_of_turns(a / kTurn + 0.25);
    case Op::kNot:
      return 1 - a;
    case Op::kAdd:
      return a + b;
    case Op::kSubtract:
      return a - b;
    case Op::kMultiply:
    case Op::kAnd:
      return a * b;
    case Op::kDivide:
      return a / b;
    case Op::kLess:
      return truth(a < b);
    case Op::kLessEqual:
      return truth(a <= b);
    case Op::kEqual:
      return truth(a == b);
    case Op::kOr:
      return std::max(a, b);
    case Op::kPower:
      return power_of(a, b);
    default:
      return NAN;
  }
}

}  // namespace

struct Scalars::Scratch {
  std::vector<double> values;       // by node
  std::vector<double> propagators;  // empty until this cell needs them
};

Scalars::Scalars(const equations::StepGraph& step, std::vector<NodeIndex> roots, Given given)
    : step_(&step), given_(given), roots_(roots) {
  const auto is_propagated = [&](NodeIndex id) {
    return (step.graph.leaves_of(id) & leaves(Op::kPropagator)) != 0;
  };
  if (std::ranges::any_of(roots, is_propagated)) {
    for (const equations::LinearSystem& system : step.systems) {
      coefficients_.insert(coefficients_.end(), system.begin(), system.end());
      std::vector<bool> filled(system.size());
      std::transform(system.begin(), system.end(), filled.begin(), [&](NodeIndex id) {
        return step.graph.nodes()[id].op != Op::kNumber || step.graph.nodes()[id].number != 0;
      });
      propagators_.emplace_back(std::move(filled), step.variables);
    }
  }
  roots.insert(roots.end(), coefficients_.begin(), coefficients_.end());
  std::vector<NodeIndex> needed = step.graph.needed_by(roots);
  // The propagators need all coefficients.
  std::ranges::stable_partition(needed, std::not_fn(is_propagated));
  std::map<NodeIndex, NodeIndex> places;
  const auto renumber = [&](std::vector<NodeIndex>& ids) {
    for (NodeIndex& id : ids) id = places.at(id);
  };
  for (const NodeIndex id : needed) places.emplace(id, places.size());
  renumber(roots_);
  renumber(coefficients_);
  for (const NodeIndex id : needed) {
    equations::Node& node = nodes_.emplace_back(step.graph.nodes()[id]);
    renumber(node.operands);
    bool varies = std::ranges::any_of(node.op == Op::kPropagator ? coefficients_ : node.operands,
                                      [&](NodeIndex operand) -> bool { return varies_[operand]; });
    if (node.op == Op::kParameter) varies = given.parameters[node.index].drawn.size() > 1;
    if (node.op == Op::kVariable) varies = given.variables[node.index].drawn.size() > 1;
    if (varies) varying_.push_back(varies_.size());
    varies_.push_back(varies);
  }
}

double Scalars::value_of(const equations::Node& node, NeuronId cell, double time, Scratch& scratch) const {
  const std::vector<double>& values = scratch.values;
  switch (node.op) {
    case Op::kNumber:
      return node.number;
    case Op::kParameter:
      return given_.parameters[node.index][cell];
    case Op::kVariable:
      return given_.variables[node.index][cell];
    case Op::kTime:
      return time;
    case Op::kStepLength:
      return step_->length;
    case Op::kSelect:
      return values[node.operands[values[node.operands[0]] != 0 ? 1 : 2]];
    case Op::kPropagator:
      break;
    default:
      return scalar_result(node.op, values[node.operands.front()], values[node.operands.back()]);
  }
  while (scratch.propagators.size() <= node.index) {
    std::vector<double> matrix(std::size_t{step_->variables} * step_->variables);
    for (std::size_t next = scratch.propagators.size() / 2; double& entry : matrix)
      entry = values[coefficients_[next++]];
    propagators_[scratch.propagators.size() / 2 / matrix.size()].append(matrix, step_->length,
                                                                        scratch.propagators);
  }
  return scratch.propagators[node.index];
}

void Scalars::evaluate(NeuronRange cells, double time,
                       const std::function<void(std::size_t, NeuronId, double)>& take) const {
  thread_local Scratch scratch;
  scratch.values.clear();
  scratch.propagators.clear();
  for (const equations::Node& node : nodes_)
    scratch.values.push_back(value_of(node, cells.first, time, scratch));
  for (std::size_t root = 0; root < roots_.size(); ++root)
    take(root, cells.first, scratch.values[roots_[root]]);
  for (NeuronId cell = cells.first + 1; cell < cells.last && !varying_.empty(); ++cell) {
    scratch.propagators.clear();
    for (const NodeIndex id : varying_) scratch.values[id] = value_of(nodes_[id], cell, time, scratch);
    for (std::size_t root = 0; root < roots_.size(); ++root) {
      if (varies(root)) take(root, cell, scratch.values[roots_[root]]);
    }
  }
}

}  // namespace myelin::engine
