#include "placement/pace.h"

#include <numeric>

#include "placement/pairing.h"

namespace myelin {
namespace {

// A walk with this much less to spare weighs e times as much.
constexpr double kJitterMs = 0.4;
constexpr double kLeastExcess = -10;
// Longer walks would all end in the one tightest place, and leave the rest of a large model unseen.
constexpr int kWalkHops = 10;
constexpr int kRoundsFromAfar = 8;

// Close to exp(x), whose last bit differs between machines.
double growth(double x) {
  double power = 1 + std::clamp(x, -40.0, 20.0) / 64;
  for (int squaring = 0; squaring < 6; ++squaring) power *= power;
  return power;
}

// An edge that walks take often enough to count.
struct Stride {
  std::uint32_t from;
  std::uint32_t to;
  std::uint32_t edge;
  double weight;
};

std::vector<Stride> strides_at(double share, const std::vector<Edge>& edges) {
  const auto excess = [&](const Edge& edge) { return (edge.cost - share * edge.allowance) / kJitterMs; };
  std::vector<Stride> strides;
  strides.reserve(edges.size());
  for (std::uint32_t index = 0; const Edge& edge : edges) {
    if (edge.from == edge.to || excess(edge) > kLeastExcess)
      strides.push_back({edge.from, edge.to, index, growth(excess(edge))});
    ++index;
  }
  return strides;
}

// By vertex: the weight of the walks that have it at their `open` end.
std::vector<double> walks(std::size_t vertices, const std::vector<Stride>& strides,
                          std::uint32_t Stride::* open, std::uint32_t Stride::* inner) {
  std::vector<double> shorter(vertices, 1);
  std::vector<double> longer(vertices);
  for (int hop = 0; hop < kWalkHops; ++hop) {
    // Some of the shorter walks stay in, or the weight would swing to and fro in a loop of two.
    for (std::size_t vertex = 0; vertex < vertices; ++vertex) longer[vertex] = shorter[vertex] / 2;
    for (const Stride& stride : strides) longer[stride.*open] += stride.weight * shorter[stride.*inner];
    const double scale = 1 / std::ranges::max(longer);
    for (std::size_t vertex = 0; vertex < vertices; ++vertex) shorter[vertex] = longer[vertex] * scale;
  }
  return shorter;
}

}  // namespace

Pace pace_of(const Timing& timing) {
  Pace pace{critical_cycle(timing.vertices(), timing.hops()).ratio()};
  for (std::uint32_t vertex = 0; vertex < timing.vertices(); ++vertex)
    pace.share = std::max(pace.share, timing.step_ms(vertex));
  for (int round = 0; round < kRoundsFromAfar; ++round) pace = pace_near(timing, pace.share);
  return pace;
}

Pace pace_near(const Timing& timing, double guess) {
  const Problem& problem = timing.problem();
  std::vector<Edge> edges = timing.hops();
  for (std::uint32_t vertex = 0; vertex < timing.vertices(); ++vertex)
    edges.push_back({vertex, vertex, timing.step_ms(vertex), 1});
  std::vector<Stride> strides = strides_at(guess, edges);
  const std::vector<double> ending = walks(timing.vertices(), strides, &Stride::to, &Stride::from);
  const std::vector<double> starting = walks(timing.vertices(), strides, &Stride::from, &Stride::to);

  // From here on, a stride's weight is that of the walks that have it in their middle.
  double weight = 0;
  double ticks = 0;
  for (Stride& stride : strides) {
    stride.weight *= ending[stride.from] * starting[stride.to];
    weight += stride.weight;
    ticks += stride.weight * edges[stride.edge].allowance;
  }
  // Newton's step, with a bounded stand-in for the logarithm of the walks' growth.
  const double shorter = std::inner_product(ending.begin(), ending.end(), starting.begin(), 0.0);
  Pace pace{guess + kJitterMs * 2 * (weight - shorter) / (weight + shorter) * weight / ticks,
            std::vector<double>(problem.wiring.links.size()), std::vector<double>(problem.work.size())};
  for (const Stride& stride : strides) {
    double steps = 1;
    if (stride.from != stride.to) {
      const LinkId link = stride.edge / problem.copies;
      pace.by_link[link] += stride.weight / ticks;
      steps = timing.steps_in_hop(problem.wiring.links[link]);
    }
    pace.by_step[timing.module_of(stride.from)] += stride.weight / ticks * steps;
  }
  return pace;
}

Problem leading_side(Problem problem, const std::vector<Pair>& homes) {
  std::vector<bool> first(problem.nodes.size());
  for (const Pair& pair : homes) first[pair[0]] = true;
  if (std::ranges::none_of(homes, [&](const Pair& pair) { return first[pair[1]]; })) problem.copies = 1;
  return problem;
}

double pace_of(const Problem& problem, const std::vector<Pair>& homes) {
  const Arrangement arrangement(leading_side(problem, homes), homes, nodes_in(homes));
  return pace_of(Timing(arrangement, problem.options.one_way_ms)).share;
}

std::vector<double> pace_by_phase(const Problem& problem, const std::vector<Pair>& homes) {
  std::vector<double> paces;
  for (std::size_t phase = 0; phase < problem.costs.phases.size(); ++phase) {
    const Costs costs = problem.costs.during(phase);
    paces.push_back(pace_of(
        {problem.model, problem.wiring, problem.nodes, problem.work, costs, problem.copies, problem.options},
        homes));
  }
  return paces;
}

double paced_ms(const Costs& costs, std::vector<double> by_phase) {
  if (const double longest = std::ranges::max(by_phase); longest <= 1) return longest;
  for (double& ms : by_phase) ms = std::max(ms, 1.0);
  return costs.mean_of(by_phase);
}

}  // namespace myelin
