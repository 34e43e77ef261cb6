// Tells when a step that waits to be saved need not: every module has computed it, and a holder is lost.
#pragma once

#include "client/cluster/cluster_view.h"

namespace myelin {

class HolderWatch {
 public:
  // For a step that ends at `end`, and is in the input log. Returns when it wants the next call.
  Nanos look(ClusterView& cluster, Tick saved, Tick end, Nanos now);
  bool excuses(Tick end) const { return excused_ == end; }

 private:
  void read_health(const ClusterView& cluster);

  Tick end_ = -1;
  Nanos since_ = 0;
  Nanos next_look_ = 0;
  std::optional<std::vector<NodeId>> awaited_;  // the holders, once each module has the step somewhere
  Tick excused_ = -1;                           // the last step that ended unsaved
};

}  // namespace myelin
