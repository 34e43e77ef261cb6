#pragma once

#include "realtime/tick_context.h"

namespace myelin {

// Decides when a link is taken from its sender's other copies as well as from the preferred one.
//
// Whichever frame comes first wins, so asking both hides a machine that is slow, stalled or gone. It also
// doubles that machine's messages, and messages slow a network. So a silent node is always passed by, and a
// late one only while a deadline is at risk, it is among those that have been waited for longest, and that
// helps.
class Hedging {
 public:
  explicit Hedging(const TickContext& context) : context_(context), suppliers_(context.run->nodes.size()) {}

  bool suspects(NodeId preferred) const { return context_.now < suppliers_[preferred].suspected_until; }
  // Whether a node has come under suspicion since the last call. Suspicions end with time.
  bool take_risen() { return std::exchange(risen_, false); }

  void disconnected(NodeId node) { suspect(node); }
  // A module has waited for `tick` since `since`. Returns when to call again, if it still does.
  Nanos starved(NodeId preferred, Tick tick, Nanos since);
  // Another copy has delivered this many ticks more than the preferred one, beyond a batch.
  void overtaken(NodeId preferred, Tick ticks);

 private:
  struct Supplier {
    Nanos suspected_until = INT64_MIN;
    Nanos next_trial = INT64_MIN;  // of its twins, while it is only late
    Nanos waited = 0;              // of late, with a deadline at risk
    Nanos counted_until = INT64_MIN;
  };

  Nanos patience(NodeId node) const;
  void count_wait(Supplier& supplier, Nanos since);
  void suspect(NodeId node);

  const TickContext& context_;
  std::vector<Supplier> suppliers_;  // by node
  Nanos ranked_at_ = INT64_MIN;
  Nanos wait_worth_hedging_ = 0;
  bool risen_ = false;
};

}  // namespace myelin
