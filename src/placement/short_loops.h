// The loops that a slow network holds up first, and how likely each is to. See
// journal/planning-for-bad-weather.md.
#pragma once

#include <functional>

#include "protocol/batch.h"

namespace myelin {

class ShortLoops {
 public:
  struct Hop {
    ModuleId source = 0;
    ModuleId target = 0;
    double wait_ms = 0;  // for its frame to be due, if it crosses the network
  };
  struct Loop {
    std::vector<Hop> hops;
    Tick reach = 0;
    // Its links have the least reach that a timetable allows for, or less.
    bool is_tight() const { return reach <= kTimetableTicks * static_cast<Tick>(hops.size()); }
  };

  // Those of two or three links. A model with very many gets only the tightest, or none if all are alike.
  ShortLoops(const Wiring& wiring, const std::function<Cadence(const Link&)>& cadence);

  const std::vector<Loop>& all() const { return loops_; }
  // Indices into those.
  const std::vector<std::uint32_t>& through(ModuleId module) const { return through_[module]; }
  // The module, and all that tight loops tie to it by way of those that are `at_hand`.
  std::vector<ModuleId> tied_to(ModuleId module, const std::function<bool(ModuleId)>& at_hand) const;

 private:
  std::vector<Loop> loops_;
  std::vector<std::vector<std::uint32_t>> through_;
};

// From 0, for a loop inside one node, towards 1. It is a half where frames take all the time that computing
// leaves them. Machines turn bad one by one, so the risks of a model's loops add up.
// `end_ms` is what a node adds to a hop at either end.
double risk_of(const ShortLoops::Loop& loop, const auto& node_of, const auto& end_ms) {
  // A node's modules compute at once, so in a paced run a hop waits for most of a step, and for a waking.
  constexpr double kComputingMs = 0.8;
  constexpr double kLeastSpareMs = 0.2;
  auto spare_ms = static_cast<double>(loop.reach);
  double on_wires_ms = 0;
  for (const auto& [source, target, wait_ms] : loop.hops) {
    spare_ms -= kComputingMs;
    const NodeId from = node_of(source);
    const NodeId to = node_of(target);
    if (from == to) continue;
    spare_ms -= wait_ms;
    on_wires_ms += end_ms(from) + end_ms(to);
  }
  const double share = on_wires_ms / std::max(spare_ms, kLeastSpareMs);
  const double odds = share * share * share * share;
  return odds / (1 + odds);
}

}  // namespace myelin
