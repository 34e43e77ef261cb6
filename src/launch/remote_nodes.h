// Starts and stops a cluster's nodes through the launch templates of its file. Both tell their progress on
// standard error, return a message for each node that is not as it should be, and give up on Ctrl-C.
#pragma once

#include "client/cluster/cluster_file.h"

namespace myelin {

// Leaves running nodes alone. Makes the key if there is none.
std::vector<std::string> start_nodes(const ClusterFile& cluster);
std::vector<std::string> stop_nodes(const ClusterFile& cluster);

}  // namespace myelin
