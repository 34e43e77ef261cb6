#pragma once

#include <utility>

#include "links/send_policy.h"

namespace myelin {

// Decides when a link is taken from its sender's other copies as well as from the preferred one.
//
// Whichever frame comes first wins, so asking both hides a machine that is slow, stalled or gone. It also
// doubles the messages, which slow machines can least afford. So it is done only while the lead is at stake.
class Hedging {
 public:
  explicit Hedging(RunContext& context);

  bool suspects(NodeId preferred) const { return context_.now < suspicions_[preferred].until; }
  // Whether a node has come under suspicion since the last call. Suspicions end with time.
  bool take_risen() { return std::exchange(risen_, false); }

  void heard(NodeId node) { suspicions_[node].heard = context_.now; }
  void disconnected(NodeId node);
  // A module has waited for `tick` since the local time `since`.
  void starved(NodeId preferred, Tick tick, Nanos since);
  // Another copy has delivered this many ticks more than the preferred one, beyond a batch.
  void overtaken(NodeId preferred, Tick ticks);

 private:
  struct Suspicion {
    Nanos until = INT64_MIN;
    Nanos heard = INT64_MIN;  // the node's last frame
  };

  bool suspects_many() const;
  Nanos patient_until(const Suspicion& suspicion, Tick tick, Nanos since) const;
  void suspect(NodeId node, Nanos duration);

  RunContext& context_;
  const SendPolicy& send_policy_;
  std::vector<Suspicion> suspicions_;  // by node
  bool risen_ = false;
};

}  // namespace myelin
