#include "control/balancing/outlook.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "placement/delays.h"

namespace myelin {
namespace {

// Less work than this, in threads, is mostly waking, and says nothing about a machine's speed.
constexpr double kTellingWork = 0.1;

// Both copies do the same work, so the one that takes longer over it is on a machine that has slowed down.
void measure_work(const RunContext& context, const FailureDetector& detector, Measurements& measured) {
  const Blueprint& run = *context.run;
  std::vector<double> used(run.nodes.size());
  std::vector<double> expected(run.nodes.size());
  for (ModuleId module = 0; module < context.placement.holders.size(); ++module) {
    const auto threads = [&](NodeId node) {
      return detector.up(node) ? detector.meter(node).threads_used(module) : 0;
    };
    double least = INFINITY;
    for (const Holder& holder : context.placement.holders[module]) {
      if (threads(holder.node) > 0)
        least = std::min(least, threads(holder.node) * run.nodes[holder.node].speed);
    }
    measured.work.push_back(std::isinf(least) ? run.plan.work[module] : least);
    for (const Holder& holder : context.placement.holders[module]) {
      used[holder.node] += threads(holder.node);
      expected[holder.node] += threads(holder.node) > 0 ? least : 0;
    }
  }
  for (NodeId node = 0; node < run.nodes.size(); ++node) {
    measured.at_work.push_back(used[node] > 0);
    measured.slowness.push_back(used[node] > kTellingWork ? used[node] / expected[node]
                                                          : 1 / run.nodes[node].speed);
  }
}

void measure_round_trips(const RunContext& context, const FailureDetector& detector, Measurements& measured) {
  const std::vector<NodeSpec>& nodes = context.run->nodes;
  std::vector<double> seen;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (detector.up(node) && detector.meter(node).round_trip_ms() > 0)
      seen.push_back(detector.meter(node).round_trip_ms());
  }
  std::ranges::sort(seen);
  const double surveyed = usual_conditions(nodes).value_or(Conditions{}).round_trip_ms;
  const double usual = measured.usual_round_trip_ms = seen.empty() ? surveyed : seen[(seen.size() - 1) / 2];
  for (NodeId node = 0; node < nodes.size(); ++node) {
    // Its frames' other ends are usual nodes, on the whole.
    const double own = detector.meter(node).round_trip_ms();
    const Conditions& before = nodes[node].conditions;
    measured.round_trip_ms.push_back(own > 0             ? std::max(2 * own - usual, 0.0)
                                     : before.measured() ? before.round_trip_ms
                                                         : usual);
  }
}

}  // namespace

Measurements take_measurements(const RunContext& context, const FailureDetector& detector) {
  Measurements measured;
  measure_work(context, detector, measured);
  measure_round_trips(context, detector, measured);
  return measured;
}

Outlook::Outlook(const RunContext& context, Measurements measured)
    : run_(*context.run), measured_(std::move(measured)), work_(run_.nodes.size()) {
  for (ModuleId module = 0; const std::vector<Holder>& holders : context.placement.holders) {
    nodes_.push_back({holders[0].node, holders[1].node});
    for (const Holder& holder : std::span(holders).first(run_.options.copies))
      work_[holder.node] += measured_.work[module];
    ++module;
  }
}

void Outlook::move(ModuleId module, std::size_t slot, NodeId to) {
  work_[std::exchange(nodes_[module][slot], to)] -= measured_.work[module];
  work_[to] += measured_.work[module];
}

double Outlook::load_of(double work, NodeId node) const {
  return work * measured_.slowness[node] / run_.nodes[node].threads;
}

double Outlook::load_with(ModuleId module, std::size_t slot, NodeId node) const {
  return load_of(work_[node] + (node_of(module, slot) == node ? 0 : measured_.work[module]), node);
}

const std::vector<std::pair<ModuleId, Tick>>& Outlook::loops_of(ModuleId module) const {
  const auto [loops, is_new] = loops_.try_emplace(module);
  if (!is_new) return loops->second;
  const Wiring& wiring = run_.wiring;
  // By neighbour: the reaches there and back. Where one way has no link, there is the lead to spare.
  const Tick open = std::max(run_.options.lead, kDefaultLead) / kTickLength;
  std::map<ModuleId, std::array<Tick, 2>> reaches;
  const auto with = [&](ModuleId other) -> auto& {
    return reaches.try_emplace(other, std::array{open, open}).first->second;
  };
  for (const LinkId id : wiring.modules[module].incoming)
    with(wiring.links[id].source)[0] = wiring.links[id].reach;
  for (const LinkId id : wiring.modules[module].outgoing)
    with(wiring.links[id].target)[1] = wiring.links[id].reach;
  for (const auto& [other, reach] : reaches) loops->second.emplace_back(other, reach[0] + reach[1]);
  return loops->second;
}

double Outlook::loop_with(ModuleId module, std::size_t slot, NodeId node) const {
  double tightest = 0;
  for (const auto& [other, reach] : loops_of(module)) {
    const NodeId peer = node_of(other, slot);
    if (peer == node) continue;
    const double round_trip = (measured_.round_trip_ms[node] + measured_.round_trip_ms[peer]) / 2;
    tightest = std::max(tightest, round_trip / static_cast<double>(reach));
  }
  return tightest;
}

}  // namespace myelin
