// Building and transforming expression graphs. Equal expressions are one node.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "model/equations/own_cell.h"

namespace myelin::equations {

// A set of the operations that have no operands.
using Leaves = std::uint32_t;

template <class... Ops>
constexpr Leaves leaves(Ops... ops) {
  return ((1U << static_cast<unsigned>(ops)) | ...);
}

// What changes only when a parameter is set.
inline constexpr Leaves kConstants = leaves(Op::kNumber, Op::kParameter, Op::kStepLength, Op::kPropagator);

constexpr std::size_t operand_count(Op op) { return static_cast<std::size_t>(op) / 32; }
constexpr bool is_condition(Op op) { return op == Op::kNot || (op >= Op::kLess && op <= Op::kOr); }

class Graph;

// A node, for writing formulas. Its operators leave out terms that are 0 and factors that are 1.
struct Value {
  Graph* graph = nullptr;
  NodeIndex id = 0;

  const Node& node() const;
  bool is(double number) const { return node().op == Op::kNumber && node().number == number; }
  bool uses(Leaves any) const;
  bool is_constant() const { return !uses(~kConstants); }
};

class Graph {
 public:
  Graph() = default;
  // They keep their indices.
  explicit Graph(const std::vector<Node>& nodes);

  const std::vector<Node>& nodes() const { return nodes_; }
  Leaves leaves_of(NodeIndex id) const { return leaves_[id]; }
  // The roots and all that they are made of, ascending.
  std::vector<NodeIndex> needed_by(std::span<const NodeIndex> roots) const;

  Value at(NodeIndex id) { return {this, id}; }
  Value number(double number) { return find_or_add({.number = number}); }
  Value leaf(Op op, std::uint32_t index = 0) { return find_or_add({.op = op, .index = index}); }
  // Plain arithmetic on numbers is done at once.
  Value apply(Op op, std::vector<NodeIndex> operands);

 private:
  using Key = std::tuple<Op, std::vector<NodeIndex>, std::uint32_t, std::uint64_t>;

  static Key key_of(const Node& node);
  Value find_or_add(const Node& node);
  Value add(const Node& node);

  std::vector<Node> nodes_;
  std::vector<Leaves> leaves_;
  std::map<Key, NodeIndex> known_;
};

template <class... Values>
Value operation(Op op, Value first, Values... others) {
  return first.graph->apply(op, {first.id, others.id...});
}

Value operator-(Value a);
Value operator+(Value a, Value b);
Value operator-(Value a, Value b);
Value operator*(Value a, Value b);
Value operator/(Value a, Value b);
inline Value operator+(Value a, double b) { return a + a.graph->number(b); }
inline Value operator*(Value a, double b) { return a * a.graph->number(b); }
Value if_else(Value condition, Value then, Value otherwise);

// From the draw of this index and the next.
Value standard_normal(Graph& graph, std::uint32_t draw);

// Builds the expression again from its leaves up, with `change` applied to each of its nodes.
Value rewritten(Value root, const std::function<Value(Value)>& change);
// The same in place, for several that may share nodes.
void rewrite(Graph& graph, const std::vector<NodeIndex*>& roots, const std::function<Value(Value)>& change);
// Makes them read the variables as these assignments leave them.
void rewrite_after(Graph& graph, const std::vector<NodeIndex*>& roots,
                   const std::vector<Assignment>& assignments);

// An expression as factor * leaf + rest, where neither has the leaf.
struct Linear {
  Value factor;
  Value rest;
};
std::optional<Linear> as_linear(Value root, Value leaf);

}  // namespace myelin::equations
