// A command's place among those that want a cluster's nodes. Each node has a queue of its own, and all order
// it by the same tickets, so there is no registry. Hanging up gives up the place and the nodes.
#pragma once

#include <thread>

#include "client/cluster/node_poller.h"
#include "launch/keepers.h"
#include "placement/node_choice.h"

namespace myelin {

// As in `"sweep 3" of ada (brain.toml, since 2027-01-08T10:00:00Z)`. Users' text is quoted and escaped.
std::string describe(const RunLabel& label);

class NodeQueue {
 public:
  using Choose = std::function<NodeChoice(const std::vector<NodeState>&)>;

  // Only looks. Nodes that are in `run` already count as free.
  NodeQueue(std::vector<NodeSpec> nodes, const Bytes& key, RunId run, RunLabel label);

  std::vector<NodeState> states() const;
  bool is_running() const;
  // The most that any node has known since this began.
  std::uint32_t nodes_known() const { return nodes_known_; }
  // Takes a place behind all commands that want any of these nodes, or the place that `earlier` has.
  void enter(std::vector<NodeId> nodes, const NodeQueue* earlier = nullptr);
  // Returns once it holds the nodes that `choose` asks for. Throws RunError on Ctrl-C, or if others have them
  // and it is not to wait. It is called once.
  NodeChoice take(const Choose& choose, bool wait);

 private:
  using Stage = msg::Enqueue::Stage;

  void hear(const NodePoller::Answers& answers);
  const msg::Occupant& occupant(NodeId node) const;
  std::uint64_t ticket() const;
  void ask(Stage stage, const std::vector<NodeId>& chosen = {}, Stage of_chosen = Stage::kTaking);
  bool hold(const std::vector<NodeId>& chosen);
  void keep_holding(std::vector<NodeId> chosen);
  bool may_change_soon() const;
  std::string shortage(const std::string& lack) const;

  std::vector<NodeSpec> nodes_;
  RunId run_;
  RunLabel label_;
  NodePoller poller_;
  NodePoller::Answers answers_;
  Keepers keepers_;
  std::uint32_t nodes_known_ = 0;
  std::vector<NodeId> entered_;  // in order
  std::uint64_t ticket_ = 0;
  std::jthread renewer_;  // once it runs, the poller is its alone
};

}  // namespace myelin
