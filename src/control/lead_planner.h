#pragma once

#include "control/relief.h"

namespace myelin {

// Shares the work of an overloaded run out by measured speed. It chooses the copy of each module that goes
// first, and calls other nodes to compute a third one, as helpers, for as long as that makes the run quicker.
class LeadPlanner {
 public:
  LeadPlanner(const RunContext& context, const FailureDetector& detector)
      : context_(context), detector_(detector) {}

  Rebalancing review();

 private:
  // Of the newest ticks alone: a burst is over before any average has caught up with it.
  struct Costs {
    std::vector<double> work;            // by module
    std::vector<double> load_of_thread;  // by node
    Tick tick = 0;                       // the furthest that a late module has reached
    Tick lateness = 0;                   // of the latest module
    bool all_nodes_late = true;
    bool overloaded = false;
  };
  // Each takes longer to join in than the one before.
  enum class Source : std::uint8_t { kComputing, kIdleReserves, kBusyReserves, kSpares };

  bool answers(NodeId node) const { return detector_.up(node) && !detector_.overdue(node); }
  NodeId furthest(ModuleId module) const;
  std::vector<double> slowness() const;
  Costs measure() const;
  bool subsides(const std::vector<double>& work);
  LeadBalance::Candidates candidates(Source last) const;
  Rebalancing share_out(const Costs& costs) const;
  bool is_needed(ModuleId module, NodeId helper) const;
  bool is_safe_without_helpers(ModuleId module) const;
  Rebalancing stand_down(bool overloaded, bool helpers_too) const;

  const RunContext& context_;
  const FailureDetector& detector_;
  Nanos overloaded_since_ = kNever;
  Tick overloaded_from_ = kMaxTick;
  std::vector<double> recent_work_;  // by module: the most of the last few reviews
  Nanos overloaded_at_ = context_.now;
  Nanos next_plan_ = 0;
};

}  // namespace myelin
