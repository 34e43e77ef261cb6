#include "launch/unlisted_nodes.h"

#include <fmt/format.h>

#include "client/cluster/key_file.h"
#include "client/cluster/node_poller.h"
#include "client/cluster/roll_call.h"
#include "launch/node_round.h"

namespace myelin {

std::vector<NodeSpec> unlisted_nodes(const std::vector<NodeSpec>& listed, const Bytes& key) {
  std::set<std::string> names;
  for (const NodeSpec& node : listed) {
    if (!node.unlisted) names.insert(node.name);
  }
  std::vector<NodeSpec> unlisted;
  // No run has the id 0, so the answer needs no disk.
  const Bytes question = encode_envelope({0, msg::StatusRequest{.with_cluster = true}});
  for (const auto& [from, status] : NodeRound(listed, key).ask<msg::Status>(question)) {
    std::ranges::copy_if(status.cluster, std::back_inserter(unlisted),
                         [&](const NodeSpec& node) { return names.insert(node.name).second; });
  }
  return unlisted;
}

void retire_unlisted_nodes(const ClusterFile& cluster) {
  const Bytes key = read_key(cluster.key_file);
  const std::vector<NodeSpec> unlisted = unlisted_nodes(cluster.nodes, key);
  if (unlisted.empty()) return;
  msg::Peers peers{cluster.nodes};
  for (NodeId node = 0;
       const Presence& presence : call_roll({.nodes = unlisted, .key_file = cluster.key_file})) {
    if (!presence.up) peers.retired.push_back(unlisted[node].name);
    ++node;
  }
  if (peers.retired.empty()) return;
  NodePoller(cluster.nodes, key).ask_all(peers);
  fmt::print(stderr, "retired, until a file that lists them is given to `myelin cluster up`: {}\n",
             fmt::join(peers.retired, ", "));
}

}  // namespace myelin
