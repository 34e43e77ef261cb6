// A module's two copies take turns at sending a link, so each may send less often. See
// docs/internals/tick-path.md.
#pragma once

#include "protocol/batch.h"
#include "protocol/plan.h"

namespace myelin {

// By link: the ticks that each copy sends at a time, or 0 where both are to send at the same ticks.
std::vector<Tick> batches_in_turns(const Wiring& wiring, const Plan& plan, bool paced);

// The end of the frame that begins at `first`. The second copy's ends lie halfway between the first's.
constexpr Tick end_of_turn(Tick first, Tick batch, std::size_t slot) {
  const Tick shift = slot == 0 ? 0 : batch / 2;
  return round_down(first + shift, batch) + batch - shift;
}

}  // namespace myelin
