#pragma once

#include "client/folder/run_folder.h"
#include "control/founding/quorum.h"

namespace myelin {

RunHints hints_of(const RunFolder& folder);
// Notes a cluster's saved mark in the run's folder, where it outlasts a disk that is set back. Throws
// DiskError.
void remember_saved(RunFolder& folder, Tick saved);
// Likewise where a stop has ended it on a single disk, which the folder then bears out. A resume takes that
// back.
void remember_stop(RunFolder& folder, std::optional<Tick> saved);

}  // namespace myelin
