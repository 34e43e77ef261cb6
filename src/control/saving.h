// The rule for the saved mark.
#pragma once

#include "control/health/failure_detector.h"
#include "control/reports/overrun_tracer.h"

namespace myelin {

// An entry::Save for the next ticks that every module has synced on two machines with equal digests, an
// entry::Fail if two copies differ there, or nothing. The machines must be in two zones while two answer.
Entry next_save(const RunContext& context, const Progress& progress, const FailureDetector& detector,
                OverrunTracer& tracer);

}  // namespace myelin
