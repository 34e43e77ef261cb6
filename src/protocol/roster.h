// A run's nodes, as stored, against the cluster's as they are now. Both are known by their names.
#pragma once

#include <optional>
#include <span>

#include "protocol/setup.h"

namespace myelin {

// Gives each of `nodes` the address, machine and zone that it has in the cluster, or retires it.
void readdress(std::vector<NodeSpec>& nodes, std::span<const NodeSpec> cluster);
// Also appends the cluster's other nodes, as outsiders.
void fit_nodes(Setup& setup, std::span<const NodeSpec> cluster);
// Adds nodes that a cluster file lacks, as other nodes have told of them.
void take_in(std::vector<NodeSpec>& nodes, std::span<const NodeSpec> others);

// The names of those in `nodes` that have its machine's number.
std::vector<std::string> on_machine_of(const NodeSpec& node, std::span<const NodeSpec> nodes);
// The number that the machine of an added node has among `nodes`, given those names from another list.
std::uint32_t machine_among(std::span<const NodeSpec> nodes, const NodeSpec& added,
                            std::span<const std::string> on_its_machine);

// A node onto whose machine this one has been moved, while the roster still counts them as two machines.
std::optional<NodeId> moved_in_with(std::span<const NodeSpec> roster, std::span<const NodeSpec> cluster,
                                    const std::string& name);

}  // namespace myelin
