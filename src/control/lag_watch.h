#pragma once

#include "protocol/messages.h"

namespace myelin {

// Tells from the reports on one copy of a module whether it keeps falling behind a twin that keeps time. When
// both are late, the run is overloaded and moving work would not help.
class LagWatch {
 public:
  // A copy as it last reported, and the tick that the run's clock was then in.
  struct Sighting {
    const CopyStatus* status;  // for a twin, null if its node is down
    Tick due;
    Tick lag() const { return due - status->computed; }
  };

  // `due` is the tick that the clock is in now.
  void see(const Sighting& own, const Sighting& twin, Tick due);
  bool saves_late() const { return seen_at_ > saves_until_; }
  bool computes_late() const;

 private:
  Tick seen_at_ = -1;
  Tick saves_until_ = 0;  // the time by which it must next have kept up with saving
  Tick late_for_ = 0;     // the time for which it computed late, less half of that for which it did not
};

}  // namespace myelin
