// Which of a shared cluster's nodes a new run takes. See journal/sharing-a-cluster.md.
#pragma once

#include <optional>

#include "placement/costs.h"
#include "protocol/plan.h"

namespace myelin {

enum class NodeState : std::uint8_t { kFree, kSilent, kTaken, kOutOfService };

struct Demand {
  double threads = 0;  // of the usual node, for all copies
  double bytes = 0;
  std::vector<NodeId> pinned;
  std::optional<std::size_t>
      computing;                     // if the user has said how many may. It waits for no more than it needs
  std::optional<std::size_t> nodes;  // in all, if the user has said how many
};

// With room for bursts, for messages and for the work of a node that fails.
Demand demand_of(const Costs& costs, unsigned copies);

struct NodeChoice {
  std::vector<NodeId> nodes;  // in order
  std::size_t wanted = 0;     // with the spares that the cluster lacks
  std::string lack;           // what the run needs of the nodes that are taken; empty if it can start
};

// A run does not wait for what the whole cluster could not give it.
NodeChoice choose_among(const std::vector<NodeSpec>& nodes, const std::vector<NodeState>& states,
                        const Demand& demand);

}  // namespace myelin
