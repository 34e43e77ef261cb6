#pragma once

#include <map>

#include "archive/inventory.h"
#include "client/repair/leaving_nodes.h"
#include "client/reports/zone_risks.h"
#include "protocol/state.h"

namespace myelin {

// Of the snapshots that a run has reached, those that are not whole on two machines.
struct SnapshotCheck {
  std::vector<std::string> short_of_copies;
  std::string unwritten;   // one of a run that is over, which has its two copies only with the module logs
  std::vector<Tick> lost;  // no repair can bring them back, and a fork recomputes them
};

SnapshotCheck check_snapshots(const Setup& setup, const Progress& progress,
                              const std::map<NodeId, archive::Inventory>& inventories, ZoneRisks& risks,
                              LeavingNodes& leaving);

}  // namespace myelin
