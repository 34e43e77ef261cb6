// When a run in progress will have filled its disks, by what its nodes have measured.
#pragma once

#include "client/cluster/cluster_view.h"

namespace myelin {

struct DiskOutlook {
  std::optional<DiskForecast> first;  // none until a node has written a chunk
  std::string text;                   // of that one
  std::string warning;                // if it is full before the run's end, with what to change
  std::string archive_trouble;        // the first node's that has any
};

DiskOutlook disk_outlook(const ClusterView& cluster);

}  // namespace myelin
