// How the placement follows the nodes' health. No result depends on it: it only decides who does the work.
#pragma once

#include "control/health/failure_detector.h"

namespace myelin {

// Gives a failed holder's place to another machine, brings modules back to their homes, keeps each in two
// zones, and lets a holder go once two others have everything. No moves if all is as it should be.
entry::Place repair_placement(const RunContext& context, const FailureDetector& detector);

// Whether a third copy could take the place of `holder`'s without making a tick late.
bool keeps_up(const FailureDetector& detector, ModuleId module, NodeId third, NodeId holder);

// The holder from which `node` should fetch a module's blocks, or kNoNode.
NodeId best_source(const RunContext& context, const FailureDetector& detector, ModuleId module, NodeId node);

}  // namespace myelin
