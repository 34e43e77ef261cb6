#pragma once

#include <map>
#include <set>

#include "base/types.h"

namespace myelin {

// Finds a member of the input log that keeps stalling. The other two commit without it, but then every delay
// of theirs holds up the seals. A leader that stalls is deposed, so only followers need to be watched.
class SeatWatch {
 public:
  // Every member sees the changes, since any may lead later.
  void see_members(const std::vector<NodeId>& members, Nanos now);
  // Likewise. `voteless`: it answers, and has not been admitted.
  void see_standing(NodeId member, bool voteless, Nanos now);
  // For the leader of a run with live sensors, in every poll.
  void see_vote(NodeId follower, std::int64_t synced, std::int64_t committed, Nanos now);
  // For anyone else. What it has seen is kept, since on noisy machines nobody leads for long.
  void suspend();

  // The follower whose seat should move, or kNoNode.
  NodeId stalling(Nanos now);
  // A member whose catch-up does not end, as on a link that the samples outrun, or kNoNode.
  NodeId left_behind(Nanos now) const;
  // So that no seat goes back and forth.
  bool had_a_seat(NodeId node) const { return seated_.contains(node); }

 private:
  struct Follower {
    std::int64_t synced = 0;
    Nanos behind_since = kNever;  // without a new vote
    int stalls = 0;               // in this period
    int bad_periods = 0;          // in a row
  };
  void end_period();

  std::vector<NodeId> members_;
  std::set<NodeId> seated_;
  std::map<NodeId, Follower> followers_;
  std::map<NodeId, Nanos> voteless_since_;
  Nanos seen_at_ = kNever;
  Nanos watched_ = 0;  // of this period
  Nanos rest_ = 0;     // after the last change of members
  Nanos rests_until_ = INT64_MIN;
};

}  // namespace myelin
