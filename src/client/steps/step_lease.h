// A step returns before its ticks are saved. So that a stop keeps them, it returns only under the leader's
// promise to save them first. The promise reaches a little further, and short steps seldom wait for it.
#pragma once

#include "client/cluster/cluster_view.h"

namespace myelin {

class StepLease {
 public:
  explicit StepLease(const ClusterView& cluster) : cluster_(cluster) {}

  // For a step that ends at `end`, and has its values up to `reached`. A long step asks only near its end,
  // or Ctrl-C would wait for all of it. True if that takes a poll.
  bool ask_for(Tick end, Tick reached);
  bool covers(Tick end) const { return granted_.clock == cluster_.progress().clock && granted_.to >= end; }
  // For one that would return before another program has supplied its ticks. The seals do not show where it
  // ends, so the promise must.
  bool ask_to_go_ahead(Tick end);
  bool lets_go_ahead(Tick end) const { return covers(end) && granted_.ahead >= end; }
  // For one that can never return. The leader is told so until the run has failed.
  bool report_failure_reached();

  void receive(const msg::KeepSteps& grant);
  void poll(Outbox& out);

 private:
  void follow_clock();

  const ClusterView& cluster_;
  msg::KeepSteps asked_;
  msg::KeepSteps granted_;
  Nanos sent_at_ = INT64_MIN;
};

}  // namespace myelin
