#pragma once

#include "control/health/failure_detector.h"

namespace myelin {

// Which nodes have the memory to compute one more module, as modules are handed out in one decision. A module
// that exhausted a substitute would otherwise go on to the next, and the next.
class MemoryBudget {
 public:
  // Of a node: nothing until it has told, and 0 if it has no limit.
  using Memory = std::function<std::optional<std::int64_t>(NodeId)>;

  MemoryBudget(const Setup& run, const Wiring& wiring, const Placement& placement, Memory memory)
      : run_(run), wiring_(wiring), placement_(placement), memory_(std::move(memory)) {}
  MemoryBudget(const RunContext& context, const FailureDetector& detector);

  bool fits(ModuleId module, NodeId node);
  void take(ModuleId module, NodeId node);

 private:
  double bytes_of(ModuleId module) const;
  // The node computes it, or is to once it is back.
  bool reserved(ModuleId module, NodeId node) const;
  double& used(NodeId node);

  const Setup& run_;
  const Wiring& wiring_;
  const Placement& placement_;
  Memory memory_;
  std::vector<double> used_;  // by node, once it is asked for
};

}  // namespace myelin
