// Nodes that a cluster has, and a command's cluster file lacks. The file may be old, or list only a part.
#pragma once

#include "client/cluster/cluster_file.h"

namespace myelin {

// Those that any of `listed` knows, and has not retired.
std::vector<NodeSpec> unlisted_nodes(const std::vector<NodeSpec>& listed, const Bytes& key);
// Has the nodes record that those which do not answer are gone for good, unless a run waits for them.
void retire_unlisted_nodes(const ClusterFile& cluster);

}  // namespace myelin
