// A holder whose disk is full still has its chunks. If its substitute copied them, that disk would be full
// too, for the sake of a third copy.
#pragma once

#include "control/health/failure_detector.h"

namespace myelin {

struct ReportedCopy {
  NodeId node = 0;
  const CopyStatus* status = nullptr;
  bool full = false;
};

// The tick before which `own` need not copy the chunks that it lacks, or 0. Each of those is on two of the
// `others`, of which one is full, and which are no less apart than with `own` among them.
Tick spared_past(const FailureDomains& domains, Tick saved, const ReportedCopy& own,
                 std::span<const ReportedCopy> others);
// The same, by the holders' last reports.
Tick spared_past(const RunContext& context, const FailureDetector& detector, ModuleId module, NodeId node);

}  // namespace myelin
