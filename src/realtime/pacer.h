// The wall clock's part in the tick path. It only ever delays a tick: which spikes the tick takes in is the
// links' business.
#pragma once

#include "realtime/run_view.h"

namespace myelin {

class Pacer {
 public:
  Pacer(const RunOptions& options, const RunView& view) : options_(options), view_(view) {}

  struct Gate {
    Tick limit;      // the first tick that may not begin yet
    Nanos moves_at;  // on this machine's clock
  };
  // Ticks are let through `step` at a time.
  Gate gate(Nanos now, Tick step = 1) const;

  bool keeps_time() const { return options_.paced && view_.running(); }
  // From 0 for a tick that has only just been let through to 1 once half its lead is gone, at which time its
  // deadline is at risk. Without a clock to keep, every tick is at 1.
  double urgency(Tick tick, Nanos now) const;
  Nanos at_risk_from(Tick tick) const { return view_.start_of(tick) - options_.lead / 2; }
  bool hurried(Tick tick, Nanos now) const { return urgency(tick, now) > 0.5; }
  // Of a tick that is finished now, or kUntimed.
  std::int32_t lateness_us(Tick tick, Nanos now) const;

 private:
  const RunOptions& options_;
  const RunView& view_;
};

}  // namespace myelin
