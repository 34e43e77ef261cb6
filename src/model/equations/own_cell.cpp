#include "model/equations/own_cell.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <set>

#include "base/errors.h"
#include "model/equations/cell_builder.h"
#include "model/equations/methods.h"
#include "model/limits.h"

namespace myelin::equations {
namespace {

bool reads_arrivals(const OwnCell& cell, NodeIndex root) {
  std::vector<bool> reads;
  for (const Node& node : std::span(cell.nodes).first(root + 1)) {
    reads.push_back(node.op == Op::kVariable ? receives(cell, node.index)
                                             : std::ranges::any_of(node.operands, [&](NodeIndex id) -> bool {
                                                 return reads[id];
                                               }));
  }
  return reads.back();
}

}  // namespace

bool receives(const OwnCell& cell, std::uint32_t variable) {
  return std::ranges::count(cell.receptors, variable, &Receptor::variable) != 0;
}

bool takes_arrivals_at_once(const OwnCell& cell) {
  const auto may_lose = [&](const Receptor& receptor) {
    return cell.refractory && cell.variables[receptor.variable].unless_refractory;
  };
  const auto touches = [&](const Assignment& reset) {
    return receives(cell, reset.variable) || reads_arrivals(cell, reset.value);
  };
  return std::ranges::any_of(cell.receptors, may_lose) || std::ranges::any_of(cell.reset, touches);
}

bool shows_arrivals(const OwnCell& cell, std::string_view name) {
  const auto expression = std::ranges::find(cell.expressions, name, &NamedExpression::name);
  if (expression != cell.expressions.end()) return reads_arrivals(cell, expression->value);
  return receives(cell, std::ranges::find(cell.variables, name, &Variable::name) - cell.variables.begin());
}

void check_nodes(const std::vector<Node>& nodes, std::size_t parameters, std::size_t variables) {
  std::set<std::pair<Op, std::uint32_t>> seen;
  for (NodeIndex id = 0; const auto& [op, operands, index, number] : nodes) {
    MYELIN_WELL_FORMED(op <= Op::kNoise || op == Op::kWasRefractory ||
                       (op >= Op::kNegate && op <= Op::kLog10) || (op >= Op::kAdd && op <= Op::kPower) ||
                       op == Op::kSelect);
    MYELIN_WELL_FORMED(operands.size() == operand_count(op));
    for (const NodeIndex operand : operands) MYELIN_WELL_FORMED(operand < id);
    MYELIN_WELL_FORMED(op != Op::kParameter || index < parameters);
    MYELIN_WELL_FORMED(op != Op::kVariable || index < variables);
    // The methods find a leaf by its node, so there is only one way to write each, and one of each.
    MYELIN_WELL_FORMED(op == Op::kNumber ? std::isfinite(number) : std::bit_cast<std::uint64_t>(number) == 0);
    MYELIN_WELL_FORMED(index == 0 || op == Op::kParameter || op == Op::kVariable || op == Op::kUniform ||
                       op == Op::kNoise);
    MYELIN_WELL_FORMED(op == Op::kNumber || !operands.empty() || seen.emplace(op, index).second);
    ++id;
  }
}

void check_decoded(const OwnCell& cell) {
  MYELIN_WELL_FORMED(limits::is_valid_name(cell.name) && cell.nodes.size() <= kMostNodes);
  MYELIN_WELL_FORMED(cell.variables.size() <= kMostVariables && cell.receptors.size() <= kMostReceptors);
  MYELIN_WELL_FORMED(cell.parameters.size() <= kMostNames && cell.expressions.size() <= kMostNames);
  check_nodes(cell.nodes, cell.parameters.size(), cell.variables.size());
  const Graph graph(cell.nodes);
  const auto check_value = [&](std::optional<NodeIndex> id, Leaves forbidden, bool in_each_step = false) {
    if (!in_each_step || !cell.refractory) forbidden |= leaves(Op::kWasRefractory);
    MYELIN_WELL_FORMED(!id || (*id < cell.nodes.size() && (graph.leaves_of(*id) & forbidden) == 0));
  };
  std::set<std::string_view> names;
  const auto check_name = [&](std::string_view name) {
    MYELIN_WELL_FORMED(!name_fault(name) && names.insert(name).second);
  };
  constexpr Leaves kRandom = leaves(Op::kUniform, Op::kNoise);
  for (const std::string& parameter : cell.parameters) check_name(parameter);
  for (const Variable& variable : cell.variables) {
    check_name(variable.name);
    check_value(variable.slope, leaves(Op::kUniform));
    check_value(variable.initial, kRandom | leaves(Op::kCurrent, Op::kTime));
  }
  for (const NamedExpression& expression : cell.expressions) {
    check_name(expression.name);
    check_value(expression.value, kRandom);
  }
  names.clear();
  for (const Receptor& receptor : cell.receptors) {
    MYELIN_WELL_FORMED(limits::is_valid_name(receptor.name) && names.insert(receptor.name).second &&
                       receptor.variable < cell.variables.size());
  }
  check_value(cell.threshold, leaves(Op::kNoise));
  check_value(cell.refractory, kRandom);
  for (const std::vector<Assignment>* list : {&cell.reset, &cell.each_step}) {
    MYELIN_WELL_FORMED(list->size() <= cell.variables.size());
    for (const Assignment& assignment : *list) {
      MYELIN_WELL_FORMED(assignment.variable < cell.variables.size());
      check_value(assignment.value, leaves(Op::kNoise), list == &cell.each_step);
    }
  }
  MYELIN_WELL_FORMED(cell.method <= Method::kHeun && !misfit_of(cell));
}

}  // namespace myelin::equations
