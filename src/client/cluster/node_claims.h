// Claims a cluster's nodes for a run before any of them is opened, so that commands which start at once do
// not end up with some each. The run with the lower id keeps its claims, and the other gives way.
#pragma once

#include "client/cluster/cluster_view.h"

namespace myelin {

class NodeClaims {
 public:
  explicit NodeClaims(const ClusterView& cluster) : cluster_(cluster) {}

  void begin() { answers_.assign(cluster_.setup().own_nodes(), std::nullopt); }
  // It has every node that answers, or else a refusal.
  bool settled() const { return answers_.empty(); }
  const std::string& refusal() const { return refusal_; }

  void receive(NodeId from, msg::Claimed answer);
  void poll(Outbox& out);

 private:
  // The node that is claimed for the lowest other run, or kNoNode.
  NodeId contested() const;
  bool has_heard_enough(Outbox& out);
  void attempt(bool takes);
  void refuse(NodeId node, const std::string& reason);

  const ClusterView& cluster_;
  msg::Claim claim_;
  std::vector<std::optional<msg::Claimed>> answers_;  // to that, by node
  std::optional<Nanos> began_;
  std::optional<Nanos> first_answer_;
  Nanos ask_at_ = 0;
  std::string refusal_;
};

}  // namespace myelin
