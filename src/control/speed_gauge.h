#pragma once

#include <deque>
#include <map>

#include "protocol/messages.h"

namespace myelin {

// Compares machines by what the same ticks of the same modules cost them. That needs no clock, so it also
// works while all are late, and while one copy is still in a burst that another has left.
class SpeedGauge {
 public:
  void see(NodeId node, const msg::Report& report, Nanos now);
  // By node: how many times as long it has lately taken as the quickest other copies, or 1 if no longer.
  std::vector<double> slowdowns(std::size_t nodes, Nanos now) const;

 private:
  struct Sample {
    Tick tick;
    Nanos cost;
    Nanos seen_at;
    bool live;  // otherwise the copy may have gone on from a checkpoint, and skipped the next ticks
  };
  using Samples = std::deque<Sample>;

  static Nanos most_cost_at(const Samples& samples, Tick tick);

  std::map<ModuleId, std::map<NodeId, Samples>> modules_;
};

}  // namespace myelin
