#pragma once

#include "control/health/failure_detector.h"

namespace myelin {

// Gives a reserve to each module that lacks a fit one, and changes no holder.
entry::Place choose_reserves(const RunContext& context, const FailureDetector& detector);

// By node: the survey found it so slow to answer that any module would wait longer for it than it saves.
std::vector<bool> poor_machines(const std::vector<NodeSpec>& nodes);

}  // namespace myelin
