#pragma once

#include "client/cluster/cluster_file.h"
#include "launch/life_cycle.h"
#include "launch/partial_folder.h"

namespace myelin {

// A temporary folder for a cluster's run, made from the setup that a node has.
class StandInFolder {
 public:
  // Only `sources` are asked for that. Throws InputError if none gives it.
  StandInFolder(const ClusterFile& cluster, RunId run, const std::vector<NodeSpec>& sources);

  RunFolder open() const { return RunFolder::open(folder_.path()); }

 private:
  PartialFolder folder_;
};

// As stop_run(), for a cluster's run whose folder is not at hand. Throws InputError if no node has it.
Stopped stop_run(RunId run, const std::filesystem::path& cluster_file, const GoneNodes& gone);

}  // namespace myelin
