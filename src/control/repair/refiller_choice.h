#pragma once

#include <set>

#include "control/health/failure_detector.h"

namespace myelin {

// Names the node that recomputes lost chunks. It is one for the whole run, since lost modules may feed each
// other, and it stays while it is sound, also under a new leader.
class RefillerChoice {
 public:
  RefillerChoice(const RunContext& context, const FailureDetector& detector)
      : context_(context), detector_(detector) {}

  // The detector has taken a report of that node.
  void reported(NodeId node);
  // kNoNode while no keeper may need one.
  NodeId choose();

 private:
  const RunContext& context_;
  const FailureDetector& detector_;
  std::set<NodeId> asking_;
};

}  // namespace myelin
