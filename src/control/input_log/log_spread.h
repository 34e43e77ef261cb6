#pragma once

#include "consensus/replicated_log.h"
#include "control/health/failure_detector.h"

namespace myelin {

// Two members in one zone commit entries by themselves. While the third answers from another zone, this holds
// the saved mark back until that one has the last Save, and the samples from which the next ticks follow.
// Samples themselves never wait for it.
class LogSpread {
 public:
  // On the leader, with the progress of the entries that it has applied. Returns whether the limit has risen.
  bool review(const Blueprint& run, const Progress& progress, const ReplicatedLog& log,
              const FailureDetector& detector);
  Tick saving_limit() const { return limit_; }

 private:
  struct Prefix {
    LogIndex entries = 0;
    Tick saved = 0;
    Tick determined = 0;  // the ticks before it follow from those entries
  };

  Prefix awaited_;
  Prefix spread_;
  Tick limit_ = kMaxTick;
};

}  // namespace myelin
