#pragma once

#include "consensus/replicated_log.h"
#include "control/health/failure_detector.h"

namespace myelin {

// The member outside the zone of the two others, or kNoNode.
NodeId lone_member(const FailureDomains& domains, const std::vector<NodeId>& members);
// It is that member, or could be while all three are in one zone.
bool spreads_the_log(const FailureDomains& domains, const std::vector<NodeId>& members, NodeId node);

// Two members in one zone commit entries by themselves, and would take them along if it were lost. So while
// another zone answers, nobody acts on an entry before the third member has it, or that one's successor.
class LogSpread {
 public:
  // For ReplicatedLog::await, in every poll of every member.
  NodeId member_to_await(const RunContext& context, const ReplicatedLog& log,
                         const FailureDetector& detector);
  // In every review. This member hears a node that spreads the log, which the leader has long taken for
  // failed.
  bool should_lead(const RunContext& context, const ReplicatedLog& log, const FailureDetector& detector,
                   const Ledger& ledger);

 private:
  NodeId lone_ = kNoNode;
  LogIndex synced_ = 0;
  Nanos waiting_since_ = kNever;        // for its next vote
  bool given_up_ = false;               // until then
  std::optional<std::uint64_t> voter_;  // its process, if that was voting when the wait began
  Nanos could_vote_at_ = 0;             // as far as it knew
  Nanos cut_off_since_ = kNever;
  bool has_led_ = false;  // since the third member failed
};

}  // namespace myelin
