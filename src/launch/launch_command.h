#pragma once

#include "launch/child_process.h"
#include "launch/launch_order.h"
#include "launch/unique_fd.h"

namespace myelin {

// A node's launch template, running on this machine. It has a session of its own, and outlives this process
// unless it is cancelled: under srun the node would end with it.
class LaunchCommand {
 public:
  // It fills in the order's name and data folder.
  LaunchCommand(const ClusterFile& cluster, NodeId node, LaunchOrder order);

  // Does not wait: empty while it runs. The description ends with what it wrote.
  const std::optional<Exit>& exit();
  void cancel();

 private:
  std::string program_;
  UniqueFd output_;
  pid_t pid_ = 0;
  std::optional<Exit> exit_;
};

}  // namespace myelin
