#include "model/equations/stored_times.h"

#include <algorithm>
#include <set>

namespace myelin::equations {
namespace {

// By the node of a variable that stores a time: how long ago that was.
using Elapsed = std::map<NodeIndex, Value>;

// Veltkamp's splitting, in double precision: 24 bits that a float holds exactly, and the rest.
std::pair<Value, Value> split_time(Value time) {
  const Value scaled = time * (0x1p29 + 1);
  const Value high = scaled - (scaled - time);
  return {high, time - high};
}

// A change for rewrite().
class TimeDifferences {
 public:
  explicit TimeDifferences(Elapsed elapsed) : elapsed_(std::move(elapsed)) {}

  Value operator()(Value part) {
    const Node node = part.node();
    const Value zero = part.graph->number(0);
    if (node.op == Op::kTime) sums_[part.id] = {.rest = zero, .times = 1};
    if (elapsed_.contains(part.id)) sums_[part.id] = {.rest = zero, .sign = 1, .stored = part.id};
    constexpr std::array kAdditive = {Op::kAdd,  Op::kSubtract,  Op::kNegate,
                                      Op::kLess, Op::kLessEqual, Op::kEqual};
    if (std::ranges::count(kAdditive, node.op) == 0 ||
        std::ranges::none_of(node.operands, [&](NodeIndex id) { return sums_.contains(id); }))
      return part;

    const Sum a = sum_of(node.op == Op::kNegate ? zero : part.graph->at(node.operands.front()));
    Sum b = sum_of(part.graph->at(node.operands.back()));
    if (a.sign != 0 && b.sign != 0) return part;
    if (node.op != Op::kAdd) b = {-b.rest, -b.times, -b.sign, b.stored};
    const Sum sum{a.rest + b.rest, a.times + b.times, a.sign + b.sign, a.sign != 0 ? a.stored : b.stored};
    if (sum.sign == 0 || sum.times != -sum.sign) {
      if (!is_condition(node.op)) sums_[part.id] = sum;
      return part;
    }
    const Value elapsed = elapsed_.at(sum.stored) * sum.times;
    return is_condition(node.op) ? operation(node.op, elapsed, -sum.rest) : elapsed + sum.rest;
  }

 private:
  // rest + times * t + sign * stored
  struct Sum {
    Value rest;
    double times = 0;
    double sign = 0;
    NodeIndex stored = 0;
  };

  Sum sum_of(Value part) const { return sums_.contains(part.id) ? sums_.at(part.id) : Sum{part}; }

  Elapsed elapsed_;
  std::map<NodeIndex, Sum> sums_;
};

bool stores_time(const OwnCell& cell, const Assignment& assignment, Graph& graph) {
  const Value value = graph.at(assignment.value);
  const std::optional<NodeIndex> slope = cell.variables[assignment.variable].slope;
  return value.uses(leaves(Op::kTime)) && !value.uses(~(kConstants | leaves(Op::kTime))) &&
         (!slope || graph.at(*slope).is(0)) &&
         std::ranges::count(cell.each_step, assignment.variable, &Assignment::variable) == 0;
}

Value in_single_precision(Value value) {
  const Value high = split_time(value).first;
  return if_else(operation(Op::kEqual, high, high), high, value);  // an infinite one splits into NaN
}

// In double precision 0.7 - 0.4 is less than 0.3, fifty steps of 0.1 are less than 5, and a current of 0.7,
// which is a float, is less than 0.7. In single precision they are equal, as their author means them to be.
void compare_clocks_coarsely(const OwnCell& cell, const Elapsed& elapsed,
                             const std::vector<NodeIndex*>& roots, Graph& graph) {
  std::set<NodeIndex> coarse = {graph.leaf(Op::kCurrent).id};
  for (std::uint32_t index = 0; const Variable& variable : cell.variables) {
    const NodeIndex id = graph.leaf(Op::kVariable, index++).id;
    if (elapsed.contains(id) || (variable.slope && graph.at(*variable.slope).is(1))) coarse.insert(id);
  }
  const auto is_coarse = [&](NodeIndex id) { return coarse.contains(id); };
  const auto is_fine = [&](NodeIndex id) {
    return !is_coarse(id) && graph.at(id).uses(~(kConstants | leaves(Op::kTime)));
  };
  rewrite(graph, roots, [&](Value part) {
    const Node node = part.node();
    if (std::ranges::none_of(node.operands, is_coarse) || std::ranges::any_of(node.operands, is_fine))
      return part;
    if (node.op < Op::kLess || node.op > Op::kEqual) {
      coarse.insert(part.id);
      return part;
    }
    const Value left = in_single_precision(graph.at(node.operands[0]));
    return operation(node.op, left, in_single_precision(graph.at(node.operands[1])));
  });
}

}  // namespace

void keep_stored_times_precise(const OwnCell& cell, StepGraph& step) {
  Graph& graph = step.graph;
  Elapsed elapsed;
  for (const Assignment& assignment : cell.reset) {
    if (!stores_time(cell, assignment, graph)) continue;
    const Value stored = graph.leaf(Op::kVariable, assignment.variable);
    if (step.is_wide) {
      elapsed[stored.id] = graph.leaf(Op::kTime) - stored;
      continue;
    }
    const Value remainder = step.add_remainder(assignment.variable);
    const auto [high, low] = split_time(graph.at(assignment.value));
    std::ranges::find(step.reset, assignment.variable, &Assignment::variable)->value = high.id;
    step.reset.push_back({remainder.node().index, low.id});
    const auto [now_high, now_low] = split_time(graph.leaf(Op::kTime));
    const Value coarse = now_high - stored;
    elapsed[stored.id] = coarse + (now_low - remainder);
  }
  std::vector<NodeIndex*> roots = {&step.fires};
  for (Assignment& assignment : step.update) roots.push_back(&assignment.value);
  for (Assignment& assignment : step.reset) roots.push_back(&assignment.value);
  for (NodeIndex& probed : step.probed) roots.push_back(&probed);
  if (!elapsed.empty()) rewrite(graph, roots, TimeDifferences(elapsed));
  if (step.is_wide) compare_clocks_coarsely(cell, elapsed, roots, graph);
}

}  // namespace myelin::equations
