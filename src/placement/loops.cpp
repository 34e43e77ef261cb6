#include "placement/loops.h"

#include <algorithm>

namespace myelin {
namespace {

// Gains below this are rounding.
constexpr double kLeastGain = 1e-9;

// By vertex: the last edge of the best path to it so far, or null.
using Parents = std::vector<const Edge*>;

Cycle cycle_through(std::uint32_t vertex, const Parents& parents) {
  Cycle cycle;
  for (const Edge* edge = parents[vertex]; cycle.edges.empty() || edge->to != vertex;
       edge = parents[edge->from]) {
    cycle.edges.push_back(*edge);
    cycle.cost += edge->cost;
    cycle.allowance += edge->allowance;
  }
  std::ranges::reverse(cycle.edges);
  std::ranges::rotate(cycle.edges, std::ranges::min_element(cycle.edges, {}, &Edge::from));
  return cycle;
}

Cycle best_cycle_among(const Parents& parents) {
  constexpr std::uint32_t kUnseen = UINT32_MAX;
  std::vector<std::uint32_t> seen_from(parents.size(), kUnseen);
  Cycle best;
  for (std::uint32_t start = 0; start < parents.size(); ++start) {
    std::uint32_t vertex = start;
    for (; parents[vertex] != nullptr && seen_from[vertex] == kUnseen; vertex = parents[vertex]->from)
      seen_from[vertex] = start;
    if (seen_from[vertex] != start) continue;
    if (Cycle cycle = cycle_through(vertex, parents); cycle.ratio() > best.ratio()) best = std::move(cycle);
  }
  return best;
}

// Bellman-Ford for longest paths: they grow without end, and their edges close a cycle, exactly if one beats
// `ratio`.
Cycle cycle_above(double ratio, std::size_t vertices, const std::vector<Edge>& edges) {
  std::vector<double> longest(vertices);
  Parents parents(vertices);
  for (bool grew = true; grew;) {
    grew = false;
    for (const Edge& edge : edges) {
      const double length = longest[edge.from] + edge.cost - ratio * edge.allowance;
      if (length <= longest[edge.to] + kLeastGain * (1 + length)) continue;
      longest[edge.to] = length;
      parents[edge.to] = &edge;
      grew = true;
    }
    if (Cycle cycle = best_cycle_among(parents); !cycle.edges.empty()) return cycle;
  }
  return {};
}

}  // namespace

Cycle critical_cycle(std::size_t vertices, const std::vector<Edge>& edges) {
  Cycle best;
  while (true) {
    Cycle better = cycle_above(best.ratio(), vertices, edges);
    if (better.ratio() <= best.ratio()) return best;
    best = std::move(better);
  }
}

std::vector<Cycle> tightest_loops(const Wiring& wiring, std::size_t count) {
  std::vector<Edge> edges;
  edges.reserve(wiring.links.size());
  for (const Link& link : wiring.links)
    edges.push_back({link.source, link.target, 1, static_cast<double>(link.reach)});
  std::vector<Cycle> loops;
  while (loops.size() < count) {
    Cycle loop = critical_cycle(wiring.modules.size(), edges);
    if (loop.edges.empty()) break;
    std::vector<std::uint32_t> next(wiring.modules.size(), UINT32_MAX);
    for (const Edge& edge : loop.edges) next[edge.from] = edge.to;
    std::erase_if(edges, [&](const Edge& edge) { return next[edge.from] == edge.to; });
    loops.push_back(std::move(loop));
  }
  return loops;
}

}  // namespace myelin
