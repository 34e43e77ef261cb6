// What the tick path has done since it began.
#pragma once

#include <atomic>

#include "protocol/entries.h"

namespace myelin {

struct TickFigures {
  Usage usage;  // its messages
  HopStages stages;
  Nanos round_trip = 0;  // of late
};

// The same while any threads add to it.
struct alignas(64) RunningFigures {
  struct Sum {
    void add(Nanos time, std::int64_t times = 1) {
      nanos += time;
      count += times;
    }
    TimeSum read() const { return {nanos, count}; }

    std::atomic<std::uint64_t> nanos = 0;
    std::atomic<std::uint64_t> count = 0;
  };

  TickFigures read(Nanos recent_round_trip) const {
    TickFigures all{
        .stages = {round_trip.read(), waking.read(), computing.read(), holding.read(), thread_time.read(),
                   stalled.read(), for_frames.read(), for_samples.read(), late_ticks},
        .round_trip = recent_round_trip};
    all.usage.messages = messages;
    all.usage.null_frames = null_frames;
    all.usage.received = received;
    return all;
  }

  // As in HopStages.
  Sum waking, computing, thread_time, holding, for_frames, for_samples;
  std::atomic<std::uint64_t> late_ticks = 0;
  std::atomic<std::uint64_t> messages = 0;
  std::atomic<std::uint64_t> null_frames = 0;
  std::atomic<std::uint64_t> received = 0;
  Sum round_trip, stalled;
};

}  // namespace myelin
