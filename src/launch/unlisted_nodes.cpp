#include "launch/unlisted_nodes.h"

#include <fmt/format.h>

#include "client/cluster/key_file.h"
#include "client/cluster/node_poller.h"
#include "client/cluster/roll_call.h"
#include "launch/node_round.h"
#include "store/layout.h"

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
  NodePoller poller(cluster.nodes, key);
  std::map<std::string, RunId> awaited;
  for (const std::optional<msg::Occupancy>& answer : poller.ask_all(peers)) {
    if (!answer) continue;
    for (const std::string& name : answer->awaited) awaited[name] = answer->open_run;
  }
  for (const auto& [name, run] : awaited) {
    std::erase(peers.retired, name);
    fmt::print(
        stderr,
        "{0} is not retired, since it may have the only copy of the last ticks of run {1}. List it again "
        "and bring it back. Only if it is gone for good, `resume` or `stop` that run with "
        "`--without {0}`, and then type this command again\n",
        name, layout::run_folder(run));
  }
  if (peers.retired.empty()) return;
  fmt::print(stderr, "retired, until a file that lists them is given to `myelin cluster up`: {}\n",
             fmt::join(peers.retired, ", "));
}

}  // namespace myelin
