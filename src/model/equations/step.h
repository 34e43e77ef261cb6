// All that a cell does in one step, as one graph. It fixes the order of the arithmetic, and so the bits: a
// change to it, or to a method, needs a new numerics version.
#pragma once

#include <set>

#include "model/equations/methods.h"

namespace myelin::equations {

// The state is the cell's variables, and then those that the step adds for itself.
struct StepGraph {
  Graph graph;  // begins with the cell's nodes
  double length = 1;
  std::uint32_t variables = 0;  // the cell's own
  std::vector<float> added;     // the initial values of the others
  // Whether it is worked out in double precision. The state then has a second array for the rest of each
  // value.
  bool is_wide = false;
  // Otherwise, by variable: where it keeps what rounding has left out of it so far, if it does.
  std::map<std::uint32_t, std::uint32_t> remainders;
  // Arrays that may overflow if the same step resets them: those of a variable that its own exponential
  // drives.
  std::set<std::uint32_t> may_overflow;
  std::vector<LinearSystem> systems;
  // Integrates, and adds the arrivals: this step's afterwards, or the last one's before. `fires` is worked
  // out along with it, from the same state.
  std::vector<Assignment> update;
  NodeIndex fires = 0;
  std::vector<Assignment> reset;  // then, for the cells that fire
  // What a probe of each variable, and then of each expression, sees after that, given this step's arrivals.
  std::vector<NodeIndex> probed;

  std::uint32_t state_size() const { return variables + added.size(); }
  std::uint32_t arrays() const { return state_size() * (is_wide ? 2 : 1); }
  Value add_remainder(std::uint32_t variable);
};

// `known` gives a constant's value if all cells have it for the whole run. That only saves arrays and work.
StepGraph step_of(const OwnCell& cell, double length, std::uint32_t numerics,
                  const std::function<std::optional<double>(const StepGraph&, NodeIndex)>& known);

}  // namespace myelin::equations
