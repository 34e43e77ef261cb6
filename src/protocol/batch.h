// How long a link's spikes may wait to share a message. Nodes send by this, and placement counts by it.
#pragma once

#include <algorithm>

#include "model/wiring.h"

namespace myelin {

inline constexpr Tick kLongestBatch = 16;

// A frame is due once this many ticks are unsent. Packets make most of a network's delay, so a link spends
// two thirds of its reach on sending fewer. With more than the reach, two modules could wait for each other
// for good.
constexpr Tick batch_ticks(Tick reach) { return std::clamp<Tick>(2 * reach / 3, 1, kLongestBatch); }

// Or fewer, if it forms a loop with the link back that could not afford the wait on a network so slow.
// `cores` is the work of its heavier end, whose tick may leave a short link no time to wait.
inline Tick batch_ticks(const Link& link, double one_way_ms, double cores = 0) {
  constexpr double kHeavyCores = 2;
  if (cores >= kHeavyCores && link.reach <= 3) return 1;
  constexpr double kStepMs = 0.5;  // with its waking
  const double spare_ms = static_cast<double>(link.reach + link.reach_back) / 2 - one_way_ms - kStepMs;
  const Tick most = batch_ticks(link.reach);
  return link.reach_back == 0 ? most : 1 + static_cast<Tick>(std::clamp<double>(spare_ms, 0, most - 1));
}

}  // namespace myelin
