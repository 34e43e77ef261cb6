// The snapshots that a run keeps without being asked, so that a fork from any tick has little to recompute.
#pragma once

#include "placement/costs.h"
#include "protocol/setup.h"

namespace myelin {

// Adds them to the options of a run that has its plan. By an upper estimate they take at most a tenth of each
// machine's free disk, and there are none if that is not known. `costs` are of the parts.
void schedule_snapshots(Setup& setup, std::span<const ModuleCost> costs);

}  // namespace myelin
