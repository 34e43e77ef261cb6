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

// A batch of 2 would gain a link of this reach only two ticks a hop. So it is sent by a timetable, with one
// to three departures in every three ticks, and gains all three.
inline constexpr Tick kTimetableTicks = 3;

// When a feed's frames are due.
struct Cadence {
  Tick batch = 1;  // the most ticks that are unsent by then
  bool timetabled = false;

  // The end of the frame that begins at `first`.
  constexpr Tick due_at(Tick first) const {
    if (!timetabled) return first + batch;
    return std::max(first + 1, round_down(first, kTimetableTicks) + batch);
  }
};

// `one_way_ms` and `departures` are as in Plan. `cores` is the work of the link's heavier end, whose tick may
// leave a short link no time to wait.
inline Cadence cadence_of(const Link& link, double one_way_ms, Tick departures, double cores = 0) {
  constexpr double kHeavyCores = 2;
  if (cores >= kHeavyCores && link.reach <= kTimetableTicks) return {};
  if (link.reach == kTimetableTicks) return {kTimetableTicks + 1 - departures, true};
  const Tick most = batch_ticks(link.reach);
  if (link.reach_back == 0) return {most};
  // The loop with the link back may not afford the wait on a network so slow.
  constexpr double kStepMs = 0.5;  // with its waking
  const double spare_ms = static_cast<double>(link.reach + link.reach_back) / 2 - one_way_ms - kStepMs;
  return {1 + static_cast<Tick>(std::clamp<double>(spare_ms, 0, most - 1))};
}

}  // namespace myelin
