#pragma once

#include "client/cluster/cluster_view.h"

namespace myelin {

// For a client whose input the run waits for. If it reaches members of the input log but not the one that
// they follow, it asks them to take the lead.
class LeaderPlea {
 public:
  void poll(const ClusterView& cluster, Outbox& out);

 private:
  Nanos next_ = 0;
};

}  // namespace myelin
