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

// Of one turn round a loop.
struct LoopTimes {
  double on_wires_ms = 0;
  double allowed_ms = 0;  // for that, beside computing and waiting for departures
};

// `end_ms` is what a node adds to a hop at either end.
LoopTimes times_of(const ShortLoops::Loop& loop, const auto& node_of, const auto& end_ms) {
  // A node's modules compute at once, so in a paced run a hop waits for most of a step, and for a waking.
  constexpr double kComputingMs = 0.8;
  LoopTimes times{.allowed_ms = static_cast<double>(loop.reach)};
  for (const auto& [source, target, wait_ms] : loop.hops) {
    times.allowed_ms -= kComputingMs;
    const NodeId from = node_of(source);
    const NodeId to = node_of(target);
    if (from == to) continue;
    times.allowed_ms -= wait_ms;
    times.on_wires_ms += end_ms(from) + end_ms(to);
  }
  return times;
}

// From 0, for a loop inside one node, towards 1. It is a half where frames take all the time that they are
// allowed. Machines turn bad one by one, so the risks of a model's loops add up.
double risk_of(const ShortLoops::Loop& loop, const auto& node_of, const auto& end_ms) {
  constexpr double kLeastAllowedMs = 0.2;
  const LoopTimes times = times_of(loop, node_of, end_ms);
  const double share = times.on_wires_ms / std::max(times.allowed_ms, kLeastAllowedMs);
  const double odds = share * share * share * share;
  return odds / (1 + odds);
}

}  // namespace myelin
