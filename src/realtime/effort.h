// How hard a node tries. Threads and messages buy time only while the machine has cores to spare. On a
// crowded one, each thread that is woken and each packet slows all the others.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace myelin {

class Effort {
 public:
  // A thread that is woken for less work than this gains little more than its waking takes.
  static constexpr Nanos kBrief = kTickLength / 4;

  explicit Effort(unsigned threads) : threads_(threads) {}

  // What a tick of all the node's modules has lately cost, in the time of all threads.
  void set_cost(Nanos cost, std::size_t modules) {
    load_ = static_cast<double>(cost) / kTickLength / threads_;
    mean_cost_ = cost / std::max<Nanos>(static_cast<Nanos>(modules), 1);
  }

  // How long a step may take, and its frames wait for others to share a message. `urgency` is the pacer's.
  Nanos allowance(double urgency) const;
  // The same where no clock holds the run back, so that threads have nothing better to do.
  Nanos allowance_without_pace() const;
  // Whether to do a step's work in two parts, one while a frame is awaited, at about a tenth more cost.
  bool affords_preparing(Nanos tick_cost) const;
  static bool is_brief(Nanos cost) { return cost <= kBrief; }
  // Whether waking threads is much of what the node does.
  bool light() const;

 private:
  unsigned threads_;
  Nanos mean_cost_ = 0;
  double load_ = 0;  // the share of its threads that real time takes
};

}  // namespace myelin
