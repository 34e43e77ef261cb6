#pragma once

#include <map>

#include "protocol/messages.h"

namespace myelin {

// Compares machines by what the same modules cost them, allowing for the synaptic events that each had. That
// needs no clock, so it also works while all are late, and while only one copy is computing a burst.
class SpeedGauge {
 public:
  void see(NodeId node, const msg::Report& report, Nanos now);
  // By node: how many times as long it has lately taken as the quickest other copies, or 1 if no longer.
  std::vector<double> slowdowns(std::size_t nodes, Nanos now) const;

 private:
  struct Sample {
    Tick tick = -1;
    double cost = 0;
    double events = 0;
    Nanos seen_at = 0;  // when it had last moved on
  };

  std::map<ModuleId, std::map<NodeId, Sample>> modules_;
};

}  // namespace myelin
