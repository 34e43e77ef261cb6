#pragma once

#include "client/cluster/cluster_view.h"

namespace myelin {

// A sentence for each node that has come back with more of the input log than the run has.
std::vector<std::string> describe_given_up(const ClusterView& cluster);

}  // namespace myelin
