#pragma once

#include <sys/types.h>

#include "client/cluster/cluster_file.h"

namespace myelin {

struct NodeOptions {
  std::filesystem::path cluster;
  std::string name;
  std::filesystem::path data;
  unsigned threads = 0;  // 0: the cluster file's, or a share of this machine's cores
  pid_t parent = 0;      // if given and no longer the parent, the node exits when its run is over or stuck
};

// Serves as one of the cluster's nodes until it is told to end. Throws InputError and RunError.
void serve_node(const NodeOptions& options);
// The same without reading options.cluster. `on_listening` is called once the node has its port and its data.
void serve_node(const ClusterFile& cluster, const NodeOptions& options,
                const std::function<void()>& on_listening);

}  // namespace myelin
