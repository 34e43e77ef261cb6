// What no repair can mend. Each function says why the run cannot go on, or gives an empty string.
#pragma once

#include "control/failure_detector.h"

namespace myelin {

// Every holder of some module is up, and none has its state at the saved mark.
std::string find_loss(const RunContext& context, const FailureDetector& detector);
// The modules have taken in ticks that the input log does not know of: its disks are older than theirs.
std::string find_conflict(const RunContext& context, const FailureDetector& detector);

}  // namespace myelin
