#pragma once

#include <nlohmann/json_fwd.hpp>

#include "client/reports/machine_history.h"

namespace myelin {

// What the machines' cores, networks and disks were used for, from the usage in the input log.
class MachineShares {
 public:
  explicit MachineShares(const Setup& setup) : setup_(setup), nodes_(setup.nodes.size()) {}

  void add(const Entry& entry);
  // Adds "cores_percent", "copy_tick_ms", "traffic", "dropped_packets" and "machines", as far as they are
  // known.
  void describe(nlohmann::ordered_json& report) const;

 private:
  struct Node {
    NodeUsage last;
    bool comparable = false;  // `last` was read under the present clock
    MachineUse use;
    // Of its copies.
    double ticks = 0;
    double late_ticks = 0;
    std::array<double, 3> nanos{};  // computing, and waiting for frames and for samples
    double watched = 0;             // of its time
    double bad = 0;
  };

  nlohmann::ordered_json describe_machine(std::span<const NodeId> nodes) const;

  const Setup& setup_;
  std::vector<Node> nodes_;
};

}  // namespace myelin
