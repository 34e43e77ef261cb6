#include "node/run_host.h"

#include <map>

namespace myelin {

RunHost::RunHost(Host& host, const std::vector<std::string>& peers, const Setup& run)
    : host_(host), peers_(run.nodes.size(), kNoNode), nodes_(peers.size(), kNoNode) {
  std::map<std::string_view, NodeId> by_name;
  for (NodeId node = 0; node < run.nodes.size(); ++node) by_name[run.nodes[node].name] = node;
  for (Peer peer = 0; peer < peers.size(); ++peer) {
    const auto found = by_name.find(peers[peer]);
    if (found == by_name.end()) continue;
    nodes_[peer] = found->second;
    peers_[found->second] = peer;
  }
}

std::optional<Peer> RunHost::in_run(Peer peer) const {
  if (is_client(peer)) return peer;
  return nodes_[peer] == kNoNode ? std::nullopt : std::optional(nodes_[peer]);
}

void RunHost::send(Peer to, Channel channel, Bytes message) {
  if (const Peer peer = in_cluster(to); peer != kNoNode) host_.send(peer, channel, std::move(message));
}

std::size_t RunHost::backlog(Peer to, Channel channel) {
  const Peer peer = in_cluster(to);
  return peer == kNoNode ? 0 : host_.backlog(peer, channel);
}

}  // namespace myelin
