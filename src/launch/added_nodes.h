// Brings nodes that are new in the cluster file to the notice of those that are running.
#pragma once

#include "client/cluster/cluster_file.h"
#include "protocol/setup.h"

namespace myelin {

// So that they talk to each other without a restart, also after a slip in an added node's address.
void introduce_nodes(const ClusterFile& cluster);

// The same. Then each idle node goes as a spare to a live run that began before it was listed, if one has
// room for it: to `only`, unless that is 0.
void offer_added_nodes(const ClusterFile& cluster, RunId only = 0);

}  // namespace myelin
