// Which copies should move, and where to, given what has held for some seconds.
#pragma once

#include "control/outlook.h"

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
  entry::Place place;                // with new homes, and the same holders
  std::vector<std::string> reasons;  // for the run's log
};

// New homes on a spare for all modules of a node that is too slow, where there is one with room. Slow spells
// last for minutes, so they do not come back.
Rebalancing replace_slow_nodes(const RunContext& context, const FailureDetector& detector,
                               const Trends& trends);
Rebalancing find_relief(const RunContext& context, const FailureDetector& detector, const Trends& trends);

}  // namespace myelin
