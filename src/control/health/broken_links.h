#pragma once

#include <map>

#include "control/input_log/ledger.h"
#include "protocol/run_context.h"

namespace myelin {

class FailureDetector;

// Pairs of nodes that are up and cannot reach each other. If saving stands still meanwhile, one of the two
// counts as failed until the link is back, so that its modules move to where the other reaches them.
class BrokenLinks {
 public:
  explicit BrokenLinks(const RunContext& context)
      : context_(context), blamed_for_(context.run->nodes.size(), kNoNode) {}

  void add_nodes() { blamed_for_.resize(context_.run->nodes.size(), kNoNode); }
  void review(const FailureDetector& detector);
  // For a member that does not lead, so that a take-over moves no module back.
  void review_as_noted(const FailureDetector& detector, const Ledger& ledger);

  // For such a member too: saving stands still, and it hears a holder that the leader does not, of a module
  // that has no other.
  bool should_lead(const FailureDetector& detector, const Ledger& ledger) const;

  bool broken(NodeId one, NodeId other) const;
  // The other end, if this node is the one that has to give way.
  NodeId blamed_for(NodeId node) const { return blamed_for_[node]; }

 private:
  using Link = std::pair<NodeId, NodeId>;  // the lower node first

  void observe(const FailureDetector& detector);
  bool spreads_log(NodeId node) const;
  NodeId end_to_blame(Link link) const;

  const RunContext& context_;
  std::map<Link, Nanos> reported_since_;
  std::vector<NodeId> blamed_for_;
  Tick saved_ = -1;
  Nanos stalled_since_ = kNever;
};

}  // namespace myelin
