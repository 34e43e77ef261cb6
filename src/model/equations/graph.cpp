#include "model/equations/graph.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <set>

namespace myelin::equations {
namespace {

// Not a number if the operation is no plain arithmetic.
double folded(Op op, double a, double b) {
  switch (op) {
    case Op::kNegate:
      return -a;
    case Op::kAdd:
      return a + b;
    case Op::kSubtract:
      return a - b;
    case Op::kMultiply:
      return a * b;
    case Op::kDivide:
      return a / b;
    default:
      return NAN;
  }
}

// At least one of the operands has the leaf.
std::optional<Linear> combined(Op op, const Linear& a, const Linear& b) {
  if (op == Op::kNegate) return Linear{-a.factor, -a.rest};
  if (op == Op::kAdd) return Linear{a.factor + b.factor, a.rest + b.rest};
  if (op == Op::kSubtract) return Linear{a.factor - b.factor, a.rest - b.rest};
  if (op == Op::kMultiply && a.factor.is(0)) return Linear{a.rest * b.factor, a.rest * b.rest};
  if (op == Op::kMultiply && b.factor.is(0)) return Linear{a.factor * b.rest, a.rest * b.rest};
  if (op == Op::kDivide && b.factor.is(0)) return Linear{a.factor / b.rest, a.rest / b.rest};
  return std::nullopt;
}

}  // namespace

const Node& Value::node() const { return graph->nodes()[id]; }
bool Value::uses(Leaves any) const { return (graph->leaves_of(id) & any) != 0; }

Graph::Graph(const std::vector<Node>& nodes) {
  for (const Node& node : nodes) add(node);
}

Graph::Key Graph::key_of(const Node& node) {
  return {node.op, node.operands, node.index, std::bit_cast<std::uint64_t>(node.number)};
}

Value Graph::add(const Node& node) {
  const auto id = static_cast<NodeIndex>(nodes_.size());
  Leaves used = node.operands.empty() ? leaves(node.op) : 0;
  for (const NodeIndex operand : node.operands) used |= leaves_[operand];
  leaves_.push_back(used);
  known_.emplace(key_of(node), id);
  nodes_.push_back(node);
  return at(id);
}

Value Graph::find_or_add(const Node& node) {
  const auto found = known_.find(key_of(node));
  return found == known_.end() ? add(node) : at(found->second);
}

Value Graph::apply(Op op, std::vector<NodeIndex> operands) {
  if (std::ranges::all_of(operands, [&](NodeIndex id) { return nodes_[id].op == Op::kNumber; })) {
    const double result = folded(op, nodes_[operands.front()].number, nodes_[operands.back()].number);
    if (std::isfinite(result)) return number(result);
  }
  return find_or_add({op, std::move(operands)});
}

std::vector<NodeIndex> Graph::needed_by(std::span<const NodeIndex> roots) const {
  // Operands come earlier, so the walk meets each node that it adds.
  std::set<NodeIndex, std::greater<>> needed(roots.begin(), roots.end());
  for (const NodeIndex id : needed) needed.insert(nodes_[id].operands.begin(), nodes_[id].operands.end());
  return {needed.rbegin(), needed.rend()};
}

Value operator-(Value a) { return a.is(0) ? a : operation(Op::kNegate, a); }

Value operator+(Value a, Value b) {
  if (a.is(0)) return b;
  return b.is(0) ? a : operation(Op::kAdd, a, b);
}

Value operator-(Value a, Value b) {
  if (a.is(0)) return -b;
  return b.is(0) ? a : operation(Op::kSubtract, a, b);
}

Value operator*(Value a, Value b) {
  if (a.is(0) || b.is(1)) return a;
  return b.is(0) || a.is(1) ? b : operation(Op::kMultiply, a, b);
}

Value operator/(Value a, Value b) { return a.is(0) || b.is(1) ? a : operation(Op::kDivide, a, b); }

Value if_else(Value condition, Value then, Value otherwise) {
  if (condition.is(0) || then.id == otherwise.id) return otherwise;
  return operation(Op::kSelect, condition, then, otherwise);
}

// By Box and Muller's method.
Value standard_normal(Graph& graph, std::uint32_t draw) {
  const Value radius = operation(Op::kSqrt, operation(Op::kLog, graph.leaf(Op::kUniform, draw)) * -2);
  return radius * operation(Op::kCos, graph.leaf(Op::kUniform, draw + 1) * (2 * std::numbers::pi));
}

void rewrite(Graph& graph, const std::vector<NodeIndex*>& roots, const std::function<Value(Value)>& change) {
  std::vector<NodeIndex> before(roots.size());
  std::ranges::transform(roots, before.begin(), [](const NodeIndex* root) { return *root; });
  std::map<NodeIndex, NodeIndex> changed;
  for (const NodeIndex id : graph.needed_by(before)) {
    Node node = graph.nodes()[id];
    for (NodeIndex& operand : node.operands) operand = changed[operand];
    changed[id] = change(node.operands.empty() ? graph.at(id) : graph.apply(node.op, node.operands)).id;
  }
  for (NodeIndex* root : roots) *root = changed[*root];
}

Value rewritten(Value root, const std::function<Value(Value)>& change) {
  rewrite(*root.graph, {&root.id}, change);
  return root;
}

void rewrite_after(Graph& graph, const std::vector<NodeIndex*>& roots,
                   const std::vector<Assignment>& assignments) {
  rewrite(graph, roots, [&](Value part) {
    if (part.node().op != Op::kVariable) return part;
    const auto found = std::ranges::find(assignments, part.node().index, &Assignment::variable);
    return found == assignments.end() ? part : graph.at(found->value);
  });
}

std::optional<Linear> as_linear(Value root, Value leaf) {
  Graph& graph = *root.graph;
  const Value zero = graph.number(0);
  std::map<NodeIndex, Linear> forms{{leaf.id, {graph.number(1), zero}}};  // of the nodes that have the leaf
  const auto form_of = [&](NodeIndex id) {
    return forms.contains(id) ? forms[id] : Linear{zero, graph.at(id)};
  };
  for (const NodeIndex id : graph.needed_by({&root.id, 1})) {
    const Node node = graph.nodes()[id];
    if (std::ranges::none_of(node.operands, [&](NodeIndex operand) { return forms.contains(operand); }))
      continue;
    const auto form = combined(node.op, form_of(node.operands.front()), form_of(node.operands.back()));
    if (!form) return std::nullopt;
    forms[id] = *form;
  }
  return form_of(root.id);
}

}  // namespace myelin::equations
