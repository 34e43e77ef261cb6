#pragma once

#include "client/cluster/cluster_file.h"

namespace myelin {

// Returns once that node holds nothing that a run needs, live or stored. It then takes no work until that is
// undone. Throws InputError, and RunError if that cannot be done: the node then stays in service.
void drain_node(const ClusterFile& cluster, const std::string& name);
// Puts it back into service.
void undo_drain(const ClusterFile& cluster, const std::string& name);

}  // namespace myelin
