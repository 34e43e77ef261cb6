#pragma once

#include "control/failure_detector.h"

namespace myelin {

// Gives a reserve to each module that lacks a fit one, and changes no holder.
entry::Place choose_reserves(const RunContext& context, const FailureDetector& detector);

}  // namespace myelin
