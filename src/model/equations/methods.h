// The methods of integration: what each adds to every variable in one step.
#pragma once

#include <array>

#include "model/equations/graph.h"

namespace myelin::equations {

// In the order of Method.
inline constexpr std::array<std::string_view, 6> kMethods = {"exact", "euler", "exponential_euler",
                                                             "rk2",   "rk4",   "heun"};

// Why the cell's method cannot integrate a variable's equation.
struct Misfit {
  std::size_t variable = 0;
  std::string cause;
};
std::optional<Misfit> misfit_of(const OwnCell& cell);
// Of nodes, in finding that out.
std::size_t visits_to_fit(const OwnCell& cell);

// The matrix M of the equations dx/dt = M x + b, row by row. A step of length h adds G x + F b, where G is
// exp(M h) - 1, and F the integral of exp(M s) up to h. The entries of G and then F, for each system in turn,
// are what Op::kPropagator counts.
using LinearSystem = std::vector<NodeIndex>;

struct Increments {
  std::vector<Value> values;  // by variable
  std::vector<LinearSystem> systems;
};

// `graph` begins with the cell's nodes, and the method must fit. `refractory` is a condition, or 0.
Increments integrate(const OwnCell& cell, Graph& graph, double step, Value refractory,
                     std::uint32_t numerics);

}  // namespace myelin::equations
