// Decides how long a closing connection waits for its answers: for as long as the run gets on with them.
#pragma once

#include "client/cluster/cluster_view.h"

namespace myelin {

class Standstill {
 public:
  explicit Standstill(const RunOptions& options) : lockstep_(options.lockstep) {}

  // To be asked every few milliseconds. `mid_step` is for a step that has not returned. That may be endless,
  // so it is no progress, and `unanswered` must leave it out.
  bool too_long(const ClusterView& cluster, std::size_t unanswered, bool mid_step, Nanos now);

 private:
  bool lockstep_;
  std::size_t unanswered_ = 0;
  Tick saved_ = 0;
  Nanos asked_ = kNever;
  Nanos lasted_ = 0;
  Nanos starved_ = 0;
};

}  // namespace myelin
