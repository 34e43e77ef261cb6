#pragma once

#include "protocol/entries.h"

namespace myelin {

// A stretch of the chain of ticks and waits that led to a late tick.
struct PathStage {
  enum class Kind : std::uint8_t { kComputing, kStalled, kFrames, kSamples, kNobody };
  static constexpr std::array kNames = {"computing", "stalled", "frames", "samples", "nobody_computing"};

  Kind kind = Kind::kComputing;
  ModuleId module = 0;
  NodeId node = 0;
  Tick tick = 0;
  FeedId feed = kNoFeed;  // that it waited for
  // On the run's clock, on which tick k is due at k + 1 ms.
  std::int64_t from_us = 0;
  std::int64_t us = 0;
};

// Follows the critical paths of the input log's saves.
class CriticalPath {
 public:
  CriticalPath(const Setup& setup, const Feeds& feeds) : setup_(setup), feeds_(feeds) {}

  // In order, and without those that it has given before. A path that cannot be read is left out.
  std::vector<PathStage> stages_of(const entry::Save& save);

 private:
  const Setup& setup_;
  const Feeds& feeds_;
  Tick next_ = 0;
};

}  // namespace myelin
