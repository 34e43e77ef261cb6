// Which nodes may be lost together. Placement, saving, both repairs, `status` and `verify` all go by this.
#pragma once

#include <span>

#include "protocol/plan.h"

namespace myelin {

// A failure domain is a zone, or a machine that is in none. A node without a zone is in that of its machine.
// If one zone has all the nodes, nothing can outlast it, and each machine is a domain.
class FailureDomains {
 public:
  explicit FailureDomains(std::span<const NodeSpec> nodes);

  bool same_machine(NodeId one, NodeId other) const { return nodes_[one].machine == nodes_[other].machine; }
  bool on_two_machines(std::span<const NodeId> nodes) const;
  // No one failure takes both.
  bool apart(NodeId one, NodeId other) const {
    return !same_machine(one, other) && nodes_[one].domain != nodes_[other].domain;
  }
  // No one failure takes them all.
  bool spread(std::span<const NodeId> nodes) const;
  // How many of `others` may be lost with the node.
  std::size_t lost_with(NodeId node, std::span<const NodeId> others) const;
  // The name of the zone that has them all, or an empty one.
  std::string sole_zone(std::span<const NodeId> nodes) const;

 private:
  struct Location {
    std::uint32_t machine = 0;
    std::string zone;
    std::size_t domain = 0;
  };
  std::vector<Location> nodes_;
};

}  // namespace myelin
