#include "placement/timing.h"

#include <cmath>

#include "placement/workload.h"

namespace myelin {
namespace {

constexpr double kNeuronsPerThread = 16'384;  // the engine shares out blocks of this size

}  // namespace

Timing::Timing(const Layout& layout, double one_way_ms)
    : layout_(layout), copies_(layout.problem().copies), one_way_ms_(one_way_ms) {
  const Problem& problem = layout.problem();
  for (ModuleId module = 0; module < problem.work.size(); ++module) {
    const double threads = std::ceil(problem.model.modules[module].size() / kNeuronsPerThread);
    alone_ms_.push_back(problem.work[module] * kThreadsPerCore / threads);
  }
}

double Timing::alone_ms(std::uint32_t vertex) const {
  const Problem& problem = layout_.problem();
  const ModuleId module = module_of(vertex);
  return std::max(alone_ms_[module],
                  problem.work[module] * kThreadsPerCore / problem.nodes[node_of(vertex)].threads);
}

double Timing::step_ms(std::uint32_t vertex) const {
  return std::max(alone_ms_[module_of(vertex)], layout_.load(node_of(vertex)));
}

Edge Timing::hop(const Link& link, unsigned copy) const {
  const std::uint32_t from = vertex_of(link.source, layout_.heard_copy(link, copy));
  const std::uint32_t to = vertex_of(link.target, copy);
  const double held = mean_wait(link);
  Edge edge{from, to, (1 + held) * step_ms(from), static_cast<double>(link.reach) - held};
  // At each end, a message waits for half of that tick's others.
  if (node_of(from) != node_of(to))
    edge.cost += transit_ms() + (messages_ms(node_of(from)) + messages_ms(node_of(to))) / 2;
  return edge;
}

std::vector<Edge> Timing::hops() const {
  std::vector<Edge> edges;
  edges.reserve(problem().wiring.links.size() * copies_ + vertices());
  for (const Link& link : layout_.problem().wiring.links) {
    for (unsigned copy = 0; copy < copies_; ++copy) edges.push_back(hop(link, copy));
  }
  return edges;
}

}  // namespace myelin
