#include "placement/loops.h"

#include <algorithm>
#include <queue>
#include <set>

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

// Finds the cycles that would have least to spare if everything ran at the critical cycle's pace.
class CycleFinder {
 public:
  using Indices = std::vector<std::uint32_t>;

  CycleFinder(std::size_t vertices, const std::vector<Edge>& edges, double critical_ratio)
      : edges_(edges), out_(vertices), spare_to_(vertices, kMostSpare), last_edge_(vertices) {
    for (std::uint32_t index = 0; index < edges.size(); ++index) {
      spare_.push_back(std::max(0.0, edges[index].allowance - edges[index].cost / critical_ratio) + kPerEdge);
      if (spare_.back() < kMostSpare) out_[edges[index].from].push_back(index);
    }
  }

  // One for each edge into `start`, by Dijkstra's search.
  std::vector<Indices> through(std::uint32_t start) {
    using Entry = std::pair<double, std::uint32_t>;
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
    std::ranges::fill(spare_to_, kMostSpare);
    std::vector<Indices> cycles;
    queue.emplace(spare_to_[start] = 0, start);
    for (std::size_t visits = 0; !queue.empty() && visits < kMostVisits; ++visits) {
      const auto [spare, vertex] = queue.top();
      queue.pop();
      if (spare > spare_to_[vertex]) continue;
      for (const std::uint32_t index : out_[vertex]) {
        const std::uint32_t next = edges_[index].to;
        if (next == start) cycles.push_back(closed_by(index));
        if (spare + spare_[index] >= spare_to_[next]) continue;
        last_edge_[next] = index;
        queue.emplace(spare_to_[next] = spare + spare_[index], next);
      }
    }
    return cycles;
  }

 private:
  static constexpr double kPerEdge = 0.1;  // prefers short cycles
  static constexpr double kMostSpare = 5;
  static constexpr std::size_t kMostVisits = 64;

  Indices closed_by(std::uint32_t last) const {
    Indices cycle{last};
    while (edges_[cycle.back()].from != edges_[last].to)
      cycle.push_back(last_edge_[edges_[cycle.back()].from]);
    std::ranges::reverse(cycle);
    return cycle;
  }

  const std::vector<Edge>& edges_;
  std::vector<double> spare_;  // by edge
  std::vector<Indices> out_;
  std::vector<double> spare_to_;
  Indices last_edge_;
};

}  // namespace

Cycle critical_cycle(std::size_t vertices, const std::vector<Edge>& edges) {
  Cycle best;
  while (true) {
    Cycle better = cycle_above(best.ratio(), vertices, edges);
    if (better.ratio() <= best.ratio()) return best;
    best = std::move(better);
  }
}

std::vector<std::vector<std::uint32_t>> nearly_critical_cycles(std::size_t vertices,
                                                               const std::vector<Edge>& edges,
                                                               std::size_t count) {
  using Indices = CycleFinder::Indices;
  const Cycle critical = critical_cycle(vertices, edges);
  if (critical.edges.empty()) return {};
  std::set<std::pair<double, Indices>, std::greater<>> found;
  const auto add = [&](Indices cycle) {
    std::ranges::rotate(cycle, std::ranges::min_element(cycle));
    Cycle sum;
    for (const std::uint32_t index : cycle) {
      sum.cost += edges[index].cost;
      sum.allowance += edges[index].allowance;
    }
    found.emplace(sum.cost / sum.allowance, std::move(cycle));
    if (found.size() > count) found.erase(std::prev(found.end()));
  };
  Indices tightest;
  for (const Edge& edge : critical.edges) tightest.push_back(std::ranges::find(edges, edge) - edges.begin());
  add(std::move(tightest));
  CycleFinder finder(vertices, edges, critical.ratio());
  for (std::uint32_t vertex = 0; vertex < vertices; ++vertex) {
    for (Indices& cycle : finder.through(vertex)) add(std::move(cycle));
  }
  std::vector<Indices> cycles;
  cycles.reserve(found.size());
  for (const auto& [ratio, cycle] : found) cycles.push_back(cycle);
  return cycles;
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
