#pragma once

#include "control/balancing/rebalancing.h"
#include "control/health/failure_detector.h"
#include "protocol/leads.h"

namespace myelin {

// Shares the work of a late run out by measured speed. It chooses the copy of each module that goes
// first, and calls other nodes to compute a third one, as helpers, for as long as that makes the run quicker.
class LeadPlanner {
 public:
  LeadPlanner(const RunContext& context, const FailureDetector& detector)
      : context_(context), detector_(detector) {}

  Rebalancing review();
  // The run has lately fallen far behind, as of the last review.
  bool is_catching_up() const;

 private:
  // Of the newest ticks alone: a burst is over before any average has caught up with it.
  struct Costs {
    std::vector<double> work;            // by module
    std::vector<double> load_of_thread;  // by node
    std::vector<double> loads;           // by node: of all the copies that it is meant to compute
    std::vector<NodeId> leaders;         // by module: the copy that in fact goes first, or soon will
    std::vector<bool> overtaken;         // by node: it has more to lead than it can
    Tick lateness = 0;                   // of the latest module
    bool all_nodes_late = true;
    bool bursts = false;
    bool subsides = false;
    bool awaits_leader = false;
  };
  // Each takes longer to join in than the one before.
  enum class Source : std::uint8_t { kComputing, kIdleReserves, kBusyReserves, kSpares };

  void find_answering();
  bool answers(NodeId node) const { return answering_[node]; }
  const CopyStatus* at_work(ModuleId module, NodeId node) const;
  double slowness(NodeId node) const;
  void measure_module(ModuleId module, Costs& costs) const;
  Costs measure();
  bool smooth(std::vector<double>& work);
  LeadBalance::Candidates candidates(const Costs& costs, Source last) const;
  Rebalancing share_out(const Costs& costs) const;
  bool goes_first(ModuleId module, NodeId node) const;
  bool is_needed(ModuleId module, NodeId helper) const;
  bool is_safe_without_helpers(ModuleId module) const;
  NodeId leader_after(ModuleId module, NodeId leader, const Costs& costs) const;
  Rebalancing stand_down(const Costs& costs) const;

  const RunContext& context_;
  const FailureDetector& detector_;
  std::vector<bool> answering_;  // by node
  bool bursts_ = false;
  Nanos pressed_since_ = context_.now;  // since then, some node has had too much to lead
  std::vector<double> work_;            // by module, over the last few reviews
  Nanos planned_at_ = INT64_MIN;
  Nanos late_at_ = context_.now;
  Nanos nearly_on_time_at_ = context_.now;
  Nanos next_plan_ = 0;
};

}  // namespace myelin
