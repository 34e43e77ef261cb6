#include "placement/timing.h"

#include <cmath>

#include "placement/workload.h"

namespace myelin {
namespace {

constexpr double kNeuronsPerThread = 16'384;  // the engine shares out bands of this size

}  // namespace

Timing::Timing(const Arrangement& arrangement, double one_way_ms)
    : arrangement_(arrangement), copies_(arrangement.problem().copies), one_way_ms_(one_way_ms) {
  const Problem& problem = arrangement.problem();
  for (ModuleId module = 0; module < problem.work.size(); ++module) {
    const double threads = std::ceil(problem.model.part(module).neurons.size() / kNeuronsPerThread);
    alone_ms_.push_back(problem.work[module] * kThreadsPerCore / threads);
  }
}

double Timing::alone_ms(std::uint32_t vertex) const {
  const Problem& problem = arrangement_.problem();
  const ModuleId module = module_of(vertex);
  return std::max(alone_ms_[module],
                  problem.work[module] * kThreadsPerCore / problem.nodes[node_of(vertex)].power());
}

double Timing::step_ms(std::uint32_t vertex) const {
  const ModuleId module = module_of(vertex);
  const Pair& homes = arrangement_.homes()[module];
  return std::max(alone_ms_[module],
                  std::min(arrangement_.load(homes[0]), arrangement_.load(homes[copies_ - 1])));
}

Edge Timing::hop(const Link& link, unsigned copy) const {
  const std::uint32_t from = vertex_of(link.source, arrangement_.heard_copy(link, copy));
  const std::uint32_t to = vertex_of(link.target, copy);
  const double held = mean_wait(link);
  Edge edge{from, to, (1 + held) * step_ms(from), static_cast<double>(link.reach) - held};
  if (node_of(from) != node_of(to))
    edge.cost += transit_ms() +
                 (arrangement_.traffic(node_of(from)) + arrangement_.traffic(node_of(to))) / 2 * kQueueMs;
  return edge;
}

std::vector<Edge> Timing::hops() const {
  std::vector<Edge> edges;
  edges.reserve(problem().wiring.links.size() * copies_ + vertices());
  for (const Link& link : arrangement_.problem().wiring.links) {
    for (unsigned copy = 0; copy < copies_; ++copy) edges.push_back(hop(link, copy));
  }
  return edges;
}

}  // namespace myelin
