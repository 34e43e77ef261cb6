// Where the time of a hop goes, from one module's spikes to the next one's.
#pragma once

#include "base/types.h"

namespace myelin {

// Sums wrap, since they may come from other nodes.
struct TimeSum {
  std::uint64_t nanos = 0;
  std::uint64_t count = 0;
  MYELIN_FIELDS(nanos, count)

  void add(Nanos time, std::int64_t times = 1) {
    nanos += time;
    count += times;
  }
};

// Of one node, since it joined the run.
struct HopStages {
  TimeSum round_trip;   // of frames: there and back, with the waking of the thread that takes them
  TimeSum waking;       // from when a job could begin until a thread began it
  TimeSum computing;    // for each tick, from then until its spikes were known
  TimeSum holding;      // from when a frame was due until its message left
  TimeSum thread_time;  // for each tick, of all its threads and with what was prepared early
  TimeSum stalled;      // in which no turn was taken though one was due
  // From when the pacer and a copy's last tick would have let it go on, until it had its inputs.
  TimeSum for_frames;
  TimeSum for_samples;
  std::uint64_t late_ticks = 0;  // of all its copies, whether or not their twins were in time
  MYELIN_FIELDS(round_trip, waking, computing, holding, thread_time, stalled, for_frames, for_samples,
                late_ticks)
  static constexpr std::size_t kFixedFields = 6;
};

}  // namespace myelin
