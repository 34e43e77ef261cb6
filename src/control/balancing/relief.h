// Which copies should move, and where to, given what has held for some seconds.
#pragma once

#include "control/balancing/outlook.h"

namespace myelin {

struct Trends {
  // A node is relieved for the least that it has had, and given more only if it has room at the most. So
  // neither a burst nor a travelling wave moves anything.
  Measurements least;
  Measurements most;
  std::vector<bool> pressed;  // by node: one of its copies has been without half of its lead throughout
  std::vector<bool> unfit;    // by node: it has lately computed a third copy for as long, and never kept up
  std::vector<bool> resting;  // by module: it has moved lately
};

struct Rebalancing {
  entry::Place place;                // with new homes or heirs
  std::vector<std::string> reasons;  // for the run's log
  std::vector<NodeId> still_slow;    // they were too slow, and have failed to take their modules back
};

// Makes a spare the heir to all modules of a node that is too slow, where there is one with room. Their homes
// stay as they are.
Rebalancing replace_slow_nodes(const RunContext& context, const FailureDetector& detector,
                               const Trends& trends);
Rebalancing find_relief(const RunContext& context, const FailureDetector& detector, const Trends& trends);

}  // namespace myelin
