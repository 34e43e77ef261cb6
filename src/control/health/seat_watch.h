#pragma once

#include <map>

#include "base/types.h"

namespace myelin {

// Follows the input log's members, so that a seat moves neither too often nor never. Every member keeps one,
// since any may lead later.
class SeatWatch {
 public:
  // `entries`: of the whole log.
  void see_members(const std::vector<NodeId>& members, std::int64_t entries, Nanos now);
  // `voteless`: it answers, and has not been admitted.
  void see_standing(NodeId member, bool voteless, Nanos now);

  // A member whose catch-up does not end, as on a link that the samples outrun, or kNoNode.
  NodeId left_behind(Nanos now) const;
  // No seat moves for speed meanwhile. A newcomer copies the whole log, so the time grows with that.
  bool rests(Nanos now) const { return now < rests_until_; }

 private:
  std::vector<NodeId> members_;
  std::map<NodeId, Nanos> voteless_since_;
  Nanos extra_time_ = 0;  // to catch up
  Nanos rests_until_ = INT64_MIN;
};

}  // namespace myelin
