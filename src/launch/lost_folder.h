#pragma once

#include "launch/life_cycle.h"

namespace myelin {

// As stop_run(), for a cluster's run whose folder is not at hand. Throws InputError if no node is in it.
Stopped stop_run(RunId run, const std::filesystem::path& cluster_file, const GoneNodes& gone);

}  // namespace myelin
