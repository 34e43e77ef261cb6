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

  // Of a tick that is finished now, or kUntimed. If its clock is gone, by when that ended.
  std::int64_t lateness_us(Tick tick, Nanos now) const;

 private:
  std::int64_t lateness_since_resume_us(Tick tick, Nanos now) const;

  const RunOptions& options_;
  const RunView& view_;
};

}  // namespace myelin
