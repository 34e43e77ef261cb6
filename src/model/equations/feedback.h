// Finds the variables whose values come back to them. Such a variable can move far more slowly than its own
// time constant suggests, as calcium does beside a fast buffer, or a threshold that each spike raises a
// little.
#pragma once

#include <bitset>

#include "model/equations/graph.h"

namespace myelin::equations {

using Variables = std::bitset<kMostVariables>;

struct Feedback {
  Variables any;  // through another variable, or through an assignment
  // Those that need no exponential on the way. A potential only steers its gates, and trades nothing with
  // them.
  Variables direct;
};
Feedback feedback_in(const OwnCell& cell, const Graph& graph);

// Those in the operands of such operations within `root`.
Variables variables_under(const Graph& graph, NodeIndex root, std::initializer_list<Op> operations);

}  // namespace myelin::equations
