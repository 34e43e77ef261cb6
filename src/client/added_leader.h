// A client has no address for a node that was added to the cluster after it began.
#pragma once

#include <algorithm>

#include "client/cluster_view.h"

namespace myelin {

// Whether a node that follows such a leader has a status which `fits`.
bool any_follows_added_leader(const ClusterView& cluster, const auto& fits) {
  return cluster.leader() == kNoNode && std::ranges::any_of(cluster.nodes(), [&](const NodeView& node) {
           return node.reachable && node.status && node.status->leader != kNoNode &&
                  node.status->leader >= cluster.nodes().size() && fits(*node.status);
         });
}

}  // namespace myelin
