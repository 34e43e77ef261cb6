#pragma once

#include "base/types.h"

namespace myelin {

// A made-up virtual machine on a shared host, for trying a run out: its delay has a long tail, its host
// stalls it, and how bad it is changes within a minute. All follows from the seeds and the time, so threads
// need share nothing. journal/ordinary-machines.md compares it with real ones.
class OrdinaryMachine {
 public:
  // Half the round trip at the median machine.
  static constexpr Nanos kUsualDelay = 1600 * kMicrosecond;

  // How it is for the time being.
  struct Spell {
    double round_trip_ms = 0;  // the median, to a machine like itself and without stalls
    double stolen = 0;         // the share of the time in which it is stalled
  };

  // `set` picks a set of machines. `since` is when the run began here, on the clock of every `now`.
  OrdinaryMachine(std::uint32_t set, NodeId node, Nanos since);

  Spell spell(Nanos now) const;
  // One way, for what it sends now.
  Nanos delay(Nanos now) const;
  // `now` unless it is stalled. Another stall may begin where one ends.
  Nanos stalled_until(Nanos now) const;

 private:
  struct Draw {
    double value;  // between 0 and 1
    Nanos until;
  };
  // It is drawn anew after each period. Those of different periods are independent.
  Draw draw(Nanos period, Nanos now) const;

  std::uint64_t seed_;
  Nanos since_;
};

}  // namespace myelin
