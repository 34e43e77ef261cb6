#pragma once

#include <map>

#include "platform/host.h"

namespace myelin {

// A member without the run's clock knows only the age of what it holds, by its own. A gap in its time is
// either a pause, which adds to that age, or a jump of its clock, which must not. Senders' clocks tell which:
// they go on in a pause.
class ClockGaps {
 public:
  // A jump that fits between two looks cannot be seen.
  static constexpr Nanos kLookPeriod = kTickLength / 2;

  void look(Nanos now);  // at least that often
  // A message that left the sender at that time of its own, and came just before the last look, if any.
  void hear(Peer sender, Nanos sent);
  Nanos total() const { return total_; }
  // How far the clock may have jumped since total() was that.
  Nanos jumped_since(Nanos total) const;

 private:
  struct Sender {
    Nanos earlier_gaps = 0;  // before it was first heard
    Nanos offset = 0;        // the least of this clock less the sender's, without jumps since then
    Nanos jumped = 0;        // since then, at most
  };

  Nanos looked_ = kNever;
  Nanos total_ = 0;
  std::map<Peer, Sender> senders_;
};

}  // namespace myelin
