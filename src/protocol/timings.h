// When a module's ticks were finished, and what held them up, in few bytes.
#pragma once

#include "protocol/holdups.h"

namespace myelin {

// From whichever copy finished the tick first.
struct TickTiming {
  std::int64_t lateness_us = 0;
  // As in Holdups, if those are known.
  NodeId node = kNoNode;
  FeedId waited_for = kNoFeed;
  std::int32_t compute_us = 0;
  std::int32_t stalled_us = 0;
  bool operator==(const TickTiming&) const = default;
};

// Of one block at most.
struct Timing {
  ModuleId module = 0;
  Tick from = 0;
  std::vector<TickTiming> ticks;
  bool operator==(const Timing&) const = default;
};

// The one of a block's ticks [from, to) for which the log keeps when most modules had finished. It moves
// through the places of a block, since the last has the digest to make and short links leave every third.
constexpr Tick sampled_tick(Tick from, Tick to) { return from + from / kBlockTicks * 13 % (to - from); }

// Both append to `packed`. The second keeps only the lateness of the late ticks, and nothing if none is.
void pack_timing(const Timing& timing, Bytes& packed);
void pack_overruns(const Timing& timing, Bytes& packed);
// Throws DecodeError.
std::vector<Timing> unpack_timings(ByteView packed);

}  // namespace myelin
