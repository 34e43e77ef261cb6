// How long a link's spikes may wait to share a message. Nodes send by this, and placement counts by it.
#pragma once

#include <algorithm>
#include <cmath>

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

// A relay sends a frame on with its next departure, so a link needs this reach to go through one.
inline constexpr Tick kRelayedReach = 2 * kTimetableTicks;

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

// The cores from which a module's tick leaves its short links no time to wait. The timetable suits a brain's
// usual module, however slow that is, so only those that are far above it count.
inline double heavy_cores(std::vector<double> work) {
  constexpr double kLeast = 2;
  constexpr double kFarAbove = 1.75;
  for (double& cores : work) cores = std::fmax(cores, 0);  // a NaN cannot be sorted
  std::ranges::sort(work);
  return std::max(kLeast, work.empty() ? 0 : kFarAbove * work[(work.size() - 1) / 2]);
}

// On the way to a relay, a link spends at most half of its reach on waiting.
constexpr Cadence cadence_to_relay(Tick reach) {
  return {std::max(kTimetableTicks, round_down(std::min(reach / 2, kLongestBatch), kTimetableTicks)), true};
}

// `one_way_ms`, `departures` and `relayed` are as in Plan. The link is `heavy` if either end is.
inline Cadence cadence_of(const Link& link, double one_way_ms, Tick departures, bool heavy = false,
                          bool relayed = false) {
  if (heavy && link.reach <= kTimetableTicks) return {};
  if (link.reach == kTimetableTicks) return {kTimetableTicks + 1 - departures, true};
  if (relayed && !heavy && link.reach > kTimetableTicks && link.reach < kRelayedReach)
    return {kTimetableTicks, true};
  const Tick most = batch_ticks(link.reach);
  if (link.reach_back == 0) return {most};
  // The loop with the link back may not afford the wait on a network so slow.
  constexpr double kStepMs = 0.5;  // with its waking
  const double spare_ms = static_cast<double>(link.reach + link.reach_back) / 2 - one_way_ms - kStepMs;
  return {1 + static_cast<Tick>(std::clamp<double>(spare_ms, 0, most - 1))};
}

}  // namespace myelin
