#pragma once

#include "protocol/run_clock.h"

namespace myelin {

// The run's clock as a client's user sees it. A tick that has ended for a robot must not begin again, so
// where the estimate moves back, this clock runs at half speed until the two meet.
class SteadyClock {
 public:
  bool knows(std::uint64_t clock) const { return estimate_.knows(clock); }
  Nanos time(Nanos local) const;
  Nanos round_trip() const { return estimate_.round_trip(); }
  // The first answer's round trip includes the making of the connection.
  bool knows_round_trip() const { return first_answer_ == 0; }
  // As in RunClock.
  void observe(msg::ClockReading reading, Nanos sent, Nanos received);

 private:
  RunClock estimate_;
  Nanos first_answer_ = 0;    // when it came, until a later request has been answered
  Nanos caution_ = 0;         // it shows that much less than the estimate
  Nanos slow_from_ = kNever;  // local
  Nanos shown_then_ = 0;
};

}  // namespace myelin
