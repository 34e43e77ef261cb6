#pragma once

#include "client/cluster/cluster_file.h"
#include "protocol/sharing_messages.h"

namespace myelin {

// Puts requests to a cluster's nodes, round after round, over connections that last as long as it does.
class NodePoller final : Actor {
 public:
  using Request = decltype(msg::NodeRequest::content);
  using Answers = std::vector<std::optional<msg::Occupancy>>;  // by node; nothing from a silent one

  NodePoller(const std::vector<NodeSpec>& nodes, const Bytes& key);

  // A node that was silent in the last round is asked, but not waited for.
  const Answers& ask(RunId run, const std::function<Request(NodeId)>& request_for);
  const Answers& ask_all(const Request& request = {}) {
    return ask(0, [&](NodeId /*node*/) { return request; });
  }
  // The others are only looked at.
  const Answers& ask_one(NodeId one, RunId run, const Request& request) {
    return ask(run, [&](NodeId node) { return node == one ? request : Request(); });
  }
  // Between rounds.
  static void pause();

 private:
  void receive(Peer from, ByteView message) override;
  void disconnected(Peer peer) override { responsive_[peer] = false; }
  Nanos poll() override;

  std::unique_ptr<PosixHost> host_;
  Answers answers_;
  std::vector<bool> responsive_;
  std::uint64_t serial_ = 0;
  Nanos deadline_ = 0;
};

}  // namespace myelin
