// What the leader can expect of moving a copy, going by what it has measured of modules and machines.
#pragma once

#include "control/health/failure_detector.h"
#include "protocol/leads.h"

namespace myelin {

class Outlook {
 public:
  // Starts from where the copies compute, or are about to. `work` is one of CapacityGauge's.
  Outlook(const RunContext& context, const FailureDetector& detector, const std::vector<double>& work);

  NodeId node_of(ModuleId module, std::size_t slot) const { return nodes_[module][slot]; }
  void move(ModuleId module, std::size_t slot, NodeId to);

  // All are in ms for a tick. The loads leave out the time that the machine loses.
  double load(NodeId node) const { return work_on_[node] * load_of_thread(node); }
  double load_of(ModuleId module, NodeId node) const { return work_[module] * load_of_thread(node); }
  // These two were that copy on that node.
  double load_with(ModuleId module, std::size_t slot, NodeId node) const;
  // For frames to go round the tightest loop that it forms with one other module.
  double loop_with(ModuleId module, std::size_t slot, NodeId node) const;
  bool in_short_loop(ModuleId one, ModuleId other) const;

 private:
  double load_of_thread(NodeId node) const { return gauge_[node].slowness / run_.nodes[node].threads; }
  // Each neighbour, and the reach there and back.
  const std::vector<std::pair<ModuleId, Tick>>& loops_of(ModuleId module) const;

  const Blueprint& run_;
  const CapacityGauge& gauge_;
  const std::vector<double>& work_;
  std::vector<std::array<NodeId, 2>> nodes_;  // by module
  std::vector<double> work_on_;               // by node
  // A module is tried on every node in turn.
  mutable std::map<ModuleId, std::vector<std::pair<ModuleId, Tick>>> loops_;
};

}  // namespace myelin
