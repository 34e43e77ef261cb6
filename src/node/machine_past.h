// The share of its time that this machine has lost in its last minutes of paced runs, for the next run's
// plan. It is only a hint, so a file that cannot be read or written is done without.
#pragma once

#include "control/balancing/trend.h"
#include "platform/lifeline.h"

namespace myelin {

class MachinePast {
 public:
  MachinePast(Host& host, unsigned threads) : host_(host), threads_(threads) {}

  // Goes on from what the node's earlier processes have stored. Only the first call reads.
  void recall();
  // Call it often while the node is in a paced run.
  void see();
  double lost() const { return lost_.mean(); }

 private:
  static constexpr Nanos kMemory = 300 * kSecond;

  void store();

  Host& host_;
  const unsigned threads_;
  bool asked_ = false;
  bool disk_is_free_ = false;  // the file has been read, and no write is under way
  Nanos seen_at_ = INT64_MIN;
  Nanos unstored_ = 0;  // the time that has been seen since the last write
  MachineTimes times_;
  Fading lost_{kMemory, 0};
  Lifeline lifeline_;
};

}  // namespace myelin
