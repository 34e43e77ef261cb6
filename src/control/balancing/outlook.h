// What the leader has measured of modules and machines, and so what it can expect of moving a copy.
#pragma once

#include "control/health/failure_detector.h"
#include "protocol/leads.h"

namespace myelin {

// Where nothing has been measured during the run, the plan and the survey stand in.
struct Measurements {
  std::vector<double> work;           // by module: the threads of a usual node that a copy keeps busy
  std::vector<double> slowness;       // by node: how many times as long as a usual node it takes
  std::vector<double> round_trip_ms;  // by node: to a node like itself
  std::vector<bool> at_work;          // by node: its figures are from this run
  double usual_round_trip_ms = 0;
};

Measurements take_measurements(const RunContext& context, const FailureDetector& detector);

class Outlook {
 public:
  // Starts from the computing copies that are meant to stay.
  Outlook(const RunContext& context, Measurements measured);

  const Measurements& measured() const { return measured_; }
  NodeId node_of(ModuleId module, std::size_t slot) const { return nodes_[module][slot]; }
  void move(ModuleId module, std::size_t slot, NodeId to);

  // Both are in ms for a tick, were that copy on that node.
  double load_with(ModuleId module, std::size_t slot, NodeId node) const;
  // For frames to go round the tightest loop that it forms with one other module.
  double loop_with(ModuleId module, std::size_t slot, NodeId node) const;
  double load(NodeId node) const { return load_of(work_[node], node); }

 private:
  double load_of(double work, NodeId node) const;
  // Each neighbour, and the reach there and back.
  const std::vector<std::pair<ModuleId, Tick>>& loops_of(ModuleId module) const;

  const Blueprint& run_;
  Measurements measured_;
  std::vector<std::array<NodeId, 2>> nodes_;  // by module
  std::vector<double> work_;                  // by node
  // A module is tried on every node in turn.
  mutable std::map<ModuleId, std::vector<std::pair<ModuleId, Tick>>> loops_;
};

}  // namespace myelin
