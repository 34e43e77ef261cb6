// The cycle of a directed graph with the most cost for its allowance.
#pragma once

#include "model/wiring.h"

namespace myelin {

struct Edge {
  std::uint32_t from = 0;
  std::uint32_t to = 0;
  double cost = 0;
  double allowance = 1;  // above 0
};

struct Cycle {
  std::vector<Edge> edges;  // in order, from its least vertex on; none if the graph has no cycle with a cost
  double cost = 0;
  double allowance = 0;
  double ratio() const { return edges.empty() ? 0 : cost / allowance; }
};

Cycle critical_cycle(std::size_t vertices, const std::vector<Edge>& edges);

// Up to `count` loops of modules that share no link, the least mean reach first. An allowance is a reach.
std::vector<Cycle> tightest_loops(const Wiring& wiring, std::size_t count);

}  // namespace myelin
