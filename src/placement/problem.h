// What is to be placed, and where.
#pragma once

#include <array>

#include "placement/placement.h"
#include "protocol/batch.h"

namespace myelin {

// A first and a second holder.
using Pair = std::array<NodeId, 2>;

inline constexpr double kWakeMs = 0.1;  // from a frame's arrival to the step that it frees
// A hop waits for its sender's own tick, and for at least this much of the node's step. The rest is done
// while frames travel.
inline constexpr double kStepInHop = 0.3;
// What a hop waits for each message a tick at its ends. Fitted to a cluster.
inline constexpr double kQueueMs = 0.045;
// Past this many, in and out, a machine's network queues, and each costs twice that.
inline constexpr double kCalmMessages = 10;
constexpr double queue_ms(double messages) {
  return kQueueMs * std::max(messages, 2 * messages - kCalmMessages);
}

inline double heavy_cores(const Costs& costs) {
  std::vector<double> work(costs.modules.size());
  std::ranges::transform(costs.modules, work.begin(), &ModuleCost::cores);
  return heavy_cores(std::move(work));
}

// Whatever it refers to must outlive it.
struct Problem {
  const Model& model;
  const Wiring& wiring;
  const std::vector<NodeSpec>& nodes;
  const std::vector<double>& work;  // by module: its part of the heaviest phase, were all to peak together
  const Costs& costs;
  unsigned copies = 2;
  PlanOptions options;
  double heavy = heavy_cores(costs);

  Cadence cadence(const Link& link) const {
    return cadence_of(link, options.one_way_ms, options.departures,
                      std::max(costs.modules[link.source].cores, costs.modules[link.target].cores) >= heavy,
                      options.relayed);
  }
};

}  // namespace myelin
