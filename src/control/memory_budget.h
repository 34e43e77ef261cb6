#pragma once

#include "control/failure_detector.h"

namespace myelin {

// Which nodes have the memory to compute one more module, as modules are handed out in one decision. A module
// that exhausted a substitute would otherwise go on to the next, and the next.
class MemoryBudget {
 public:
  MemoryBudget(const RunContext& context, const FailureDetector& detector)
      : context_(context), detector_(detector) {}

  bool fits(ModuleId module, NodeId node);
  void take(ModuleId module, NodeId node);

 private:
  double bytes_of(ModuleId module) const;
  // The node computes it, or is to once it is back.
  bool reserved(ModuleId module, NodeId node) const;
  double& used(NodeId node);

  const RunContext& context_;
  const FailureDetector& detector_;
  std::vector<double> used_;  // by node, once it is asked for
};

}  // namespace myelin
