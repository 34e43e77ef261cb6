#pragma once

#include "control/health/failure_detector.h"

namespace myelin {

// For `run --random-moves`, which tests moves apart from the reasons for them.
class RandomMoves {
 public:
  RandomMoves(RunContext& context, const FailureDetector& detector)
      : context_(context), detector_(detector) {}

  // Now and then, sends some or all of one node's copies to another.
  entry::Place review();

 private:
  RunContext& context_;
  const FailureDetector& detector_;
  Nanos due_ = kNever;
};

}  // namespace myelin
