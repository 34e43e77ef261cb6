#include "protocol/roster.h"

#include <map>

namespace myelin {

void readdress(std::vector<NodeSpec>& nodes, std::span<const NodeSpec> cluster) {
  std::map<std::string_view, const NodeSpec*> listed;
  std::map<std::string, std::uint32_t> machine_at;
  std::uint32_t unused_machine = 0;
  for (const NodeSpec& node : cluster) {
    listed[node.name] = &node;
    machine_at[node.host] = node.machine;
    unused_machine = std::max(unused_machine, node.machine + 1);
  }
  for (NodeSpec& node : nodes) {
    const auto found = listed.find(node.name);
    node.retired = node.unlisted = found == listed.end();
    if (node.retired) {
      // It may be listed again.
      node.machine = machine_at.try_emplace(node.host, unused_machine++).first->second;
      continue;
    }
    node.host = found->second->host;
    node.port = found->second->port;
    node.machine = found->second->machine;
    node.zone = found->second->zone;
  }
}

void fit_nodes(Setup& setup, std::span<const NodeSpec> cluster) {
  setup.stored_nodes = setup.nodes;
  readdress(setup.nodes, cluster);
  for (const NodeSpec& node : cluster) {
    if (std::ranges::count(setup.stored_nodes, node.name, &NodeSpec::name) == 0) setup.nodes.push_back(node);
  }
}

void take_in(std::vector<NodeSpec>& nodes, std::span<const NodeSpec> others) {
  for (const NodeSpec& other : others) {
    const auto known = std::ranges::find(nodes, other.name, &NodeSpec::name);
    if (known == nodes.end()) {
      const std::uint32_t machine = machine_among(nodes, other, {});
      nodes.emplace_back(other).machine = machine;
    } else if (known->unlisted && !other.retired) {
      known->host = other.host;
      known->port = other.port;
      known->retired = known->unlisted = false;
    }
  }
}

std::vector<std::string> on_machine_of(const NodeSpec& node, std::span<const NodeSpec> nodes) {
  std::vector<std::string> names;
  for (const NodeSpec& other : nodes) {
    if (other.machine == node.machine) names.push_back(other.name);
  }
  return names;
}

std::uint32_t machine_among(std::span<const NodeSpec> nodes, const NodeSpec& added,
                            std::span<const std::string> on_its_machine) {
  std::uint32_t unused = 0;
  for (const NodeSpec& node : nodes) {
    if (node.host == added.host || std::ranges::count(on_its_machine, node.name) > 0) return node.machine;
    unused = std::max(unused, node.machine + 1);
  }
  return unused;
}

std::optional<NodeId> moved_in_with(std::span<const NodeSpec> roster, std::span<const NodeSpec> cluster,
                                    const std::string& name) {
  const auto then = std::ranges::find(roster, name, &NodeSpec::name);
  const auto now = std::ranges::find(cluster, name, &NodeSpec::name);
  if (then == roster.end() || now == cluster.end() || then->host == now->host) return std::nullopt;
  for (const NodeSpec& neighbour : cluster) {
    if (neighbour.machine != now->machine) continue;
    const auto known = std::ranges::find(roster, neighbour.name, &NodeSpec::name);
    if (known != roster.end() && known->machine != then->machine) return known - roster.begin();
  }
  return std::nullopt;
}

}  // namespace myelin
