// What no repair can mend. The first two say why the run cannot go on, or give an empty string.
#pragma once

#include "control/health/failure_detector.h"

namespace myelin {

inline constexpr const char* kStateOfModule = "the state of module";  // in what find_loss() says

// The copy can compute up to the saved mark, from the spikes and samples that senders still have.
bool is_near_saved(const RunContext& context, const CopyStatus& copy);
// Every holder of some module is up, and none has its state at the saved mark.
std::string find_loss(const RunContext& context, const FailureDetector& detector);
// The modules have taken in ticks that the input log does not know of: its disks are older than theirs.
std::string find_conflict(const RunContext& context, const FailureDetector& detector);

// Makes holders of the nodes to which a command has given recomputed modules. The repair goes on from them.
entry::Place place_restored(const Placement& placement, const std::map<ModuleId, NodeId>& restored);

}  // namespace myelin
