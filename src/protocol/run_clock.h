#pragma once

#include <deque>

#include "protocol/messages.h"

namespace myelin {

// The run's clock, as an offset from this machine's. The input log's leader keeps the time, and everyone
// else estimates it from round trips. It affects timing, never results.
class RunClock {
 public:
  bool knows(std::uint64_t clock) const { return clock != 0 && clock == clock_; }
  Nanos time(Nanos local) const { return local + offset_; }
  Nanos local(Nanos time) const { return time - offset_; }
  // The run's clock shows no more than this, however lopsided the network, unless clocks drift by over 1%.
  Nanos at_most(Nanos local) const;
  Nanos round_trip() const { return round_trip_; }
  msg::ClockReading read(Nanos local) const { return {clock_, time(local)}; }

  // A reading that was asked for at `sent` and came at `received`, both local. The caller makes sure that
  // it is of the current clock: one of another replaces all that was known.
  void observe(msg::ClockReading reading, Nanos sent, Nanos received);
  // A reading that nobody asked for, which shows only that the clock has passed it.
  void catch_up(msg::ClockReading reading, Nanos received);
  // Sets it, for a machine that is to keep the time.
  void start(msg::ClockReading reading, Nanos local);
  // This machine keeps the time, so its estimate is exact.
  void keep(Nanos local) {
    bound_ = {local, time(local)};
    has_kept_ = true;
  }
  // This machine's clock has just stood still in a suspend.
  void wake(Nanos local) { woke_ = local; }
  // For a machine that does not keep the time. If it has just woken, it no longer knows the clock.
  void doubt(Nanos local);
  // Goes by the doubted clock after all, since no machine has a better one.
  void trust();

 private:
  struct Bound {
    Nanos local = 0;
    Nanos time = 0;
  };

  void note_round_trip(Nanos round_trip);

  std::uint64_t clock_ = 0;
  std::uint64_t doubted_ = 0;
  Nanos woke_ = INT64_MIN;
  Nanos offset_ = 0;
  Bound bound_;
  bool has_kept_ = false;
  Nanos round_trip_ = 0;  // the least of the recent ones
  std::deque<Nanos> round_trips_;
};

}  // namespace myelin
