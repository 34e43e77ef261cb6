#include "protocol/failure_domains.h"

#include <algorithm>
#include <map>

namespace myelin {

FailureDomains::FailureDomains(std::span<const NodeSpec> nodes) {
  std::map<std::uint32_t, std::string> zone_of_machine;
  for (const NodeSpec& node : nodes) {
    if (!node.zone.empty()) zone_of_machine.try_emplace(node.machine, node.zone);
  }
  for (const NodeSpec& node : nodes)
    nodes_.push_back(
        {node.machine, node.zone.empty() ? zone_of_machine[node.machine] : node.zone, nodes_.size()});
  if (std::ranges::all_of(nodes_, [&](const Location& node) { return node.zone == nodes_[0].zone; })) return;
  std::map<std::string, std::size_t> domain_of_zone;
  for (Location& node : nodes_) {
    if (!node.zone.empty()) node.domain = domain_of_zone.try_emplace(node.zone, node.domain).first->second;
  }
}

bool FailureDomains::on_two_machines(std::span<const NodeId> nodes) const {
  return std::ranges::any_of(nodes, [&](NodeId node) { return !same_machine(node, nodes[0]); });
}

bool FailureDomains::spread(std::span<const NodeId> nodes) const {
  const auto elsewhere = [&](NodeId node) { return nodes_[node].domain != nodes_[nodes[0]].domain; };
  return on_two_machines(nodes) && std::ranges::any_of(nodes, elsewhere);
}

std::size_t FailureDomains::lost_with(NodeId node, std::span<const NodeId> others) const {
  return std::ranges::count_if(others, [&](NodeId other) { return !apart(node, other); });
}

std::string FailureDomains::sole_zone(std::span<const NodeId> nodes) const {
  const auto elsewhere = [&](NodeId node) { return nodes_[node].zone != nodes_[nodes[0]].zone; };
  return nodes.empty() || std::ranges::any_of(nodes, elsewhere) ? "" : nodes_[nodes[0]].zone;
}

}  // namespace myelin
