#pragma once

#include "control/health/failure_detector.h"

namespace myelin {

// The process itself, blocks on their way to the disk, and written pages that it has yet to take.
inline constexpr double kUnplannedBytes = 48 << 20;

// What the plan leaves a node that may use `limit`. As in a local run, the nodes of a host may all be under
// one.
double spare_bytes(const Setup& run, const Wiring& wiring, const Placement& placement, NodeId node,
                   std::int64_t limit);
// How much of that its modules may claim. A few weights must not fail a run that is tight but fits.
inline double claimable_of(double spare) { return std::max(spare - kUnplannedBytes, kUnplannedBytes / 8); }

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
  bool has_room_for_claims(ModuleId module, NodeId node, std::int64_t limit) const;
  double& used(NodeId node);

  const Setup& run_;
  const Wiring& wiring_;
  const Placement& placement_;
  Memory memory_;
  ClaimedMemory::ByModule claims_;  // the most that any node has told of
  std::map<NodeId, double> taken_;
  std::vector<double> used_;  // by node, once it is asked for
};

}  // namespace myelin
