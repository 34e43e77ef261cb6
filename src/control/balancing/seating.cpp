#include "control/balancing/seating.h"

namespace myelin {
namespace {

constexpr double kLossOfABadSeat = 0.15;

bool is_sensing(const RunContext& context) {
  const Blueprint& run = *context.run;
  return run.options.paced && !run.model.sensors.empty() && context.running() && !context.far_behind();
}

// The log's work takes from the threads of a machine that computes, and an idle one shows less than it has.
double loss_with_a_seat(const CapacityGauge& gauge, NodeId node) {
  constexpr double kForComputing = 0.03;
  return gauge[node].lost.feared() + (gauge[node].computes ? kForComputing : 0);
}

}  // namespace

bool is_far_better_seat(const FailureDetector& detector, NodeId node, NodeId member) {
  const CapacityGauge& gauge = detector.capacity();
  return gauge[node].known && !gauge.share_cores(node, member) &&
         2 * loss_with_a_seat(gauge, node) < gauge[member].lost.sure();
}

NodeId better_leader(const RunContext& context, const FailureDetector& detector) {
  const CapacityGauge& gauge = detector.capacity();
  if (!is_sensing(context) || gauge[context.self].lost.sure() < kLossOfABadSeat) return kNoNode;
  NodeId best = kNoNode;
  for (const NodeId member : context.members) {
    // A catch-up begins again under each leader.
    if (!detector.up(member) || !detector.report(member)->voting || detector.report(member)->log_gap > 0)
      return kNoNode;
    if (detector.steady(member) && detector.report(member)->unreached.empty() &&
        is_far_better_seat(detector, member, context.self) &&
        (best == kNoNode || loss_with_a_seat(gauge, member) < loss_with_a_seat(gauge, best)))
      best = member;
  }
  return best;
}

NodeId follower_on_a_bad_machine(const RunContext& context, const FailureDetector& detector) {
  for (const NodeId member : context.members) {
    const Trend& lost = detector.capacity()[member].lost;
    if (is_sensing(context) && member != context.self && lost.lasting() > kLossOfABadSeat) return member;
  }
  return kNoNode;
}

}  // namespace myelin
