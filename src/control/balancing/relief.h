// Which copies should compute elsewhere, and where. See journal/bad-weather.md.
#pragma once

#include "control/balancing/rebalancing.h"
#include "control/health/failure_detector.h"

namespace myelin {

struct CopyId {
  ModuleId module;
  std::size_t slot;
};

// What holds moves back.
struct Restraint {
  // By module and slot: how often that copy has lately. Each time, the next move must gain more.
  std::vector<std::array<double, 2>> moved;
  std::size_t moves_under_way = 0;            // from one node to another
  std::vector<bool> rests;                    // by node: it is given nothing
  std::vector<bool> moving;                   // by node: copies are coming or going
  std::vector<std::pair<Nanos, Nanos>> full;  // by node: since and until when it was last too full
};

// Adds the moves that are worth their cost to `change`.
void find_relief(const RunContext& context, const FailureDetector& detector, Restraint& restraint,
                 Rebalancing& change);

// The module's holders in `place`, which is given the present ones if it has none.
std::vector<Holder>& holders_in(entry::Place& place, const Placement& placement, ModuleId module);

}  // namespace myelin
