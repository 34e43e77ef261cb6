#pragma once

#include <map>

#include "base/types.h"

namespace myelin {

// Follows the input log's members, so that a seat moves neither too often nor never. Every member keeps one,
// since any may lead later.
class SeatWatch {
 public:
  void see_members(const std::vector<NodeId>& members, Nanos now);
  // `voteless`: it answers, and has not been admitted.
  void see_standing(NodeId member, bool voteless, Nanos now);

  // A member whose catch-up does not end, as on a link that the samples outrun, or kNoNode.
  NodeId left_behind(Nanos now) const;
  // No seat moves for speed meanwhile. Each change of members doubles the time.
  bool rests(Nanos now) const { return now < rests_until_; }

 private:
  std::vector<NodeId> members_;
  std::map<NodeId, Nanos> voteless_since_;
  Nanos rest_ = 0;  // after the last change of members
  Nanos rests_until_ = INT64_MIN;
};

}  // namespace myelin
