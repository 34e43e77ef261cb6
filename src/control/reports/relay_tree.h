#pragma once

#include <functional>

#include "protocol/setup.h"

namespace myelin {

// Its members could not serve all nodes directly, so trouble that many have must not make them leave the
// tree.
inline bool is_large(const Setup& run) { return run.nodes.size() > 64; }

// Who passes on whose reports, so that no node talks to more than a few others however large the cluster is.
// The input log's first members and `fan_out` other nodes report to the members. Each of those relays for
// `fan_out` more, and so on, with the nodes that have least work nearest the top. Those that would double
// a hop's delay come last, and mirror nodes are neighbours.
class RelayTree {
 public:
  explicit RelayTree(const Setup& setup);
  // Up to that many. They report to the members, so no other node changes its relay.
  void add_nodes(std::size_t nodes) { parents_.resize(nodes, kNoNode); }

  // The nearest node above this one that is `usable`, or kNoNode for the members themselves.
  NodeId relay_of(NodeId node, const std::function<bool(NodeId)>& usable) const;
  // How many nodes are above it.
  int depth(NodeId node) const;

 private:
  std::vector<NodeId> parents_;
};

}  // namespace myelin
