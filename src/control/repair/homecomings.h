#pragma once

#include "control/balancing/rebalancing.h"
#include "control/health/failure_detector.h"

namespace myelin {

// A module comes home by way of a third copy, which must first keep up. This ends the wait for one that never
// does.
class Homecomings {
 public:
  Homecomings(const RunContext& context, FailureDetector& detector)
      : context_(context), detector_(detector) {}

  Rebalancing review();

 private:
  const RunContext& context_;
  FailureDetector& detector_;
  std::map<std::pair<ModuleId, NodeId>, Nanos> trailing_since_;
  Nanos reviewed_at_ = context_.now;
};

}  // namespace myelin
