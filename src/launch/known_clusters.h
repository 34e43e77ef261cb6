// The cluster files whose launch templates this user has had run. A run's folder may come from anyone, so the
// file that it names is only run if it is one of these.
#pragma once

#include "client/cluster/cluster_file.h"

namespace myelin {

// Says on standard error if that cannot be stored.
void remember_cluster(const ClusterFile& cluster);
bool is_known_cluster(const ClusterFile& cluster);

}  // namespace myelin
