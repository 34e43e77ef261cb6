// What has become of the cluster on which a run was started.
#pragma once

#include "client/cluster/cluster_file.h"
#include "protocol/roster.h"

namespace myelin {

// The cluster file as it is now: the one at `recorded`, or else the likeliest of those beside the key that
// name that key. Nothing if there is none, or if it has come to describe another cluster while `nodes` still
// answer.
std::optional<ClusterFile> find_cluster(const std::vector<NodeSpec>& nodes,
                                        const std::filesystem::path& recorded,
                                        const std::filesystem::path& key_file);

}  // namespace myelin
