#pragma once

#include <map>

#include "protocol/run_context.h"

namespace myelin {

// The nodes that send their reports to this one, be it a relay or a member. A bulletin goes back the way that
// the reports came, so it needs no agreement on the tree's shape.
class Branches {
 public:
  explicit Branches(RunContext& context) : context_(context) {}

  // `own` is the sender's.
  void heard(NodeId branch, const msg::Report& own);
  // Returns whether that is a new way to the node.
  bool route(NodeId node, NodeId branch);
  // Gives each branch the notices of the nodes behind it, and this node's clock.
  void spread(msg::Bulletin bulletin);

 private:
  struct Unanswered {
    std::uint64_t incarnation;
    Nanos sent;
    Nanos arrived;
  };

  RunContext& context_;
  std::vector<NodeId> routes_;  // by node; empty in a leaf
  std::map<NodeId, Unanswered> unanswered_;
  std::size_t turns_ = 0;
};

}  // namespace myelin
