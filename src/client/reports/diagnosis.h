// What the leader's view of the nodes says about the run's safety and pace.
#pragma once

#include "client/reports/zone_risks.h"
#include "protocol/messages.h"

namespace myelin {

// Saved ticks [from, to) of a module that fewer than two sound machines hold.
struct ThinRange {
  ModuleId module = 0;
  Tick from = 0;
  Tick to = 0;
  int copies = 0;
  bool operator==(const ThinRange&) const = default;
};

struct ModuleHealth {
  int computing = 0;             // copies that are computing new ticks
  Tick computed = -1;            // by the copy that is furthest on; -1 without any
  FeedId waiting_for = kNoFeed;  // of that copy
  Tick synced_twice = 0;
  std::vector<ThinRange> thin;
};

// By module. Only nodes that are up and without trouble count, and full disks for what they have.
std::vector<ModuleHealth> diagnose(const Setup& setup, std::span<const NodeHealth> nodes, Tick saved);

// Here a node in trouble counts too, since it keeps what it has synced.
std::vector<ZoneRisk> diagnose_zones(const Setup& setup, std::span<const NodeHealth> nodes,
                                     const Progress& progress, const std::vector<NodeId>& members);

}  // namespace myelin
