// `myelin cluster runs`.
#pragma once

#include "client/cluster/cluster_file.h"

namespace myelin {

// Throws RunError if no node answers.
void print_stored_runs(const ClusterFile& cluster, bool as_json);

}  // namespace myelin
