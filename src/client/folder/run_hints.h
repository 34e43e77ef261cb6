#pragma once

#include "client/folder/run_folder.h"
#include "control/founding/quorum.h"

namespace myelin {

RunHints hints_of(const RunFolder& folder);
// Notes a cluster's saved mark in the run's folder, where it outlasts a disk that is set back. Throws
// DiskError.
void remember_saved(RunFolder& folder, Tick saved);

}  // namespace myelin
