#pragma once

#include <utility>

#include "protocol/run_context.h"

namespace myelin {

// Decides when a link is taken from its sender's other copies as well as from the preferred one.
//
// Every extra message slows the copies that are keeping time, so they are asked as little as can be. If the
// placement is two mirror sides, a failure stalls one side while the other keeps time, and there is no hurry.
// Otherwise both copies of a module may depend on the failed node, and must turn away within the lead.
class Hedging {
 public:
  enum class Level : std::uint8_t {
    kNone,
    kLazy,  // in long batches: enough to keep this side near the other
    kFull,
  };

  explicit Hedging(RunContext& context);

  Level level(NodeId preferred) const;
  // Whether some level has risen since the last call. Levels fall with time.
  bool take_risen() { return std::exchange(risen_, false); }

  void follow_placement();
  void heard(NodeId node) { suspicions_[node].heard = context_.now; }
  void disconnected(NodeId node) { suspect(node, true); }
  // A module has waited for `tick` since the local time `since`.
  void starved(NodeId preferred, Tick tick, Nanos since);
  // Another copy has delivered this many ticks more than the preferred one, beyond a batch.
  void overtaken(NodeId preferred, Tick ticks);

 private:
  struct Suspicion {
    Nanos until = INT64_MIN;
    Nanos heard = INT64_MIN;  // the node's last frame
    bool borne_out = true;    // the other copies were ahead last time
    Nanos overdue = 0;  // how late the module was that raised it
  };

  void suspect(NodeId node, bool with_proof);

  RunContext& context_;
  std::vector<Suspicion> suspicions_;  // by node
  Nanos lazy_until_ = INT64_MIN;
  bool mirrored_ = false;
  bool risen_ = false;
};

}  // namespace myelin
