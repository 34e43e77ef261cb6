#pragma once

#include "protocol/messages.h"

namespace myelin {

// Tells from one node's reports whether it has itself become slow. It has not if it is late because others
// are, or because of a burst, or if it is winning the time back.
class PaceWatch {
 public:
  // `due` is the tick that the run's clock is in.
  void see(const msg::Report& report, Tick due);

  // Of the live copy that is furthest behind.
  Tick lag() const { return seen_at_ - computed_; }
  // It kept time until lately, and is now far behind and still losing ground, with no more work than before.
  bool slow() const;
  // The share of its reports since then in which its late copies all waited for input.
  double waiting() const { return reports_ == 0 ? 0 : static_cast<double>(waiting_reports_) / reports_; }

  static constexpr Tick kLagTicks = 750;

 private:
  bool bursting() const;

  Tick computed_ = 0;   // by the live copy that is furthest behind
  Tick worst_lag_ = 0;  // since it was last on time
  Tick on_time_at_ = -1;
  Tick seen_at_ = 0;
  int reports_ = 0;  // since then
  int waiting_reports_ = 0;
  double events_ = 0;  // in a block of its busiest module
  double usual_events_ = 0;
};

}  // namespace myelin
