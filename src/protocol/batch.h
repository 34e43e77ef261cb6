// How long a link's spikes may wait to share a message. Nodes send by this, and placement counts by it.
#pragma once

#include <algorithm>
#include <bit>

#include "base/types.h"

namespace myelin {

inline constexpr Tick kLongestBatch = 16;

// A frame is due once this many ticks are unsent: from 1 to kLongestBatch, and never more than the reach.
// A long link waits as long as still leaves its hop more time than a tight one has.
constexpr Tick batch_ticks(Tick reach) {
  constexpr Tick kKeptForTheHop = 4;
  const auto half = static_cast<Tick>(std::bit_floor(static_cast<std::uint64_t>(reach / 2)));
  return std::clamp<Tick>(std::max(half, reach - kKeptForTheHop), 1, kLongestBatch);
}

// The same while the link's source keeps time.
constexpr Tick calm_batch_ticks(Tick reach) {
  return std::max(batch_ticks(reach), std::min<Tick>(reach - 1, 2));
}

}  // namespace myelin
