#pragma once

#include "protocol/sharing_messages.h"

namespace myelin {

// Which run keeps each node of a cluster. A node's own answer does not always say: it may be silent for a
// while, or have restarted without a seat at its run's input log.
class Keepers {
 public:
  // Of one round, by node.
  void hear(std::span<const std::optional<msg::Occupancy>> answers);
  // Of kind kNone if no run does.
  const msg::Occupant& of(NodeId node) const { return keepers_[node]; }
  bool any_kept_by(RunId run) const { return std::ranges::count(keepers_, run, &msg::Occupant::run) > 0; }

 private:
  std::vector<msg::Occupant> keepers_;
  std::vector<RunId> left_;  // by node: the run that it has come out of, unless it is in one again
  std::vector<bool> was_silent_;
};

}  // namespace myelin
