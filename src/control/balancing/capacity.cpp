#include "control/balancing/capacity.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "control/balancing/situation.h"
#include "control/health/failure_detector.h"
#include "placement/delays.h"

namespace myelin {
namespace {

// A burst or a travelling wave is over sooner.
constexpr std::size_t kSecondsOfWork = 8;
constexpr std::size_t kSecondsTogether = 120;
// Less work than this, in threads, is mostly waking, and says nothing about a machine's speed.
constexpr double kTellingWork = 0.1;
// A pause counts as no more, so that one which is over moves nothing.
constexpr double kMostLost = 0.7;
constexpr double kMostDelayMs = 5;
constexpr Nanos kTimeToTellSpeed = kSecond / 2;
// Spares are scarce, and most spells end sooner.
constexpr Nanos kTimeToForgive = 30 * kSecond;
constexpr Nanos kTimeOfARecord = 120 * kSecond;
// A host takes only from a guest that wants to run. The same machines lost this much more once they computed.
constexpr double kStolenUnderLoad = 2;

double share_of(Nanos part, Nanos whole) { return static_cast<double>(part) / static_cast<double>(whole); }

}  // namespace

CapacityGauge::Machine::Machine(const NodeSpec& spec, double surveyed_delay_ms)
    : lost(spec.conditions.stolen, std::max(spec.conditions.stolen, spec.conditions.lost_before)),
      slowness(1 / spec.speed),
      delay_ms(surveyed_delay_ms, surveyed_delay_ms),
      record(kTimeOfARecord, lost.past()) {}

CapacityGauge::CapacityGauge(const Setup& run)
    : work_(run.plan.work),
      work_by_second_{work_},
      least_work_(work_),
      most_work_(work_),
      surveyed_round_trip_ms_(usual_conditions(run.nodes).value_or(Conditions{}).round_trip_ms) {
  add_nodes(run);
}

void CapacityGauge::add_nodes(const Setup& run) {
  for (const NodeSpec& spec : std::span(run.nodes).subspan(machines_.size())) {
    // The survey's figure is to a node like itself, and most frames' other ends are usual nodes.
    const double delay_ms = std::max((spec.conditions.round_trip_ms - surveyed_round_trip_ms_) / 2, 0.0);
    machines_.emplace_back(spec, delay_ms);
    watches_.push_back({.surveyed_delay_ms = delay_ms,
                        .log_slowness = {kTimeToTellSpeed, -std::log(spec.speed)},
                        .hidden_loss = {kTimeToForgive, 0}});
  }
}

void CapacityGauge::see_times(const NodeSpec& spec, NodeId node, const NodeUsage& usage, Nanos now) {
  Watch& watch = watches_[node];
  if (!watch.last || watch.last->incarnation != usage.incarnation || watch.last->machine.at == 0) {
    watch.last = usage;
    watch.watched = 0;
  }
  const MachineTimes times = usage.machine - watch.last->machine;
  if (times.at <= 0) return;
  const auto stalled = static_cast<Nanos>(usage.stages.stalled.nanos - watch.last->stages.stalled.nanos);
  const double stolen = share_of(times.stolen, times.at) / std::max(usage.machine.cores, 1U);
  const double lost = std::max({times.lost_share(spec.threads), share_of(stalled, times.at),
                                stolen * (machines_[node].computes ? 1 : kStolenUnderLoad)});
  // After a long silence, what it tells of is mostly over.
  machines_[node].lost.add(std::clamp(lost, 0.0, kMostLost), std::min(times.at, kSecond / 4));
  watch.last = usage;
  watch.renewed_at = now;
  watch.watched += std::min(times.at, kSecond);
}

// Both copies do the same work, so the one that takes longer over it is on the slower machine.
void CapacityGauge::see_module(const RunContext& context, const FailureDetector& detector, ModuleId module,
                               std::vector<Sums>& sums) {
  constexpr double kLittleLost = 0.1;
  const Tick lead = std::max(context.run->options.lead, kDefaultLead) / kTickLength;
  std::vector<std::pair<NodeId, const CopyStatus*>> copies;
  double least_cost = INFINITY;
  double least_lost = 1;
  for (const Holder& holder : context.placement.holders[module]) {
    const CopyStatus* status = holder.computes ? detector.status(module, holder.node) : nullptr;
    if (status == nullptr) continue;
    sums[holder.node].computes = true;
    if (status->computed < 0 || status->tick_cost <= 0) continue;
    copies.emplace_back(holder.node, status);
    const Machine& machine = machines_[holder.node];
    if (const double used = detector.meter(holder.node).threads_used(module); used > 0 && status->live)
      least_cost = std::min(least_cost, used / machine.slowness);
    least_lost = std::min(least_lost, machine.lost.instant());
  }
  if (!std::isinf(least_cost)) work_[module] = least_cost * (1 - least_lost);

  // One that is still arriving says little of its machine.
  std::erase_if(copies, [&](const auto& copy) {
    const Placement& placement = context.placement;
    return copy.first != placement.computer(module, 0) && copy.first != placement.computer(module, 1);
  });
  if (copies.size() != 2) return;
  // One that gives way is behind on purpose, and in a burst at other ticks. But on a very slow machine all do
  // so, and a far greater cost beside a punctual twin must show that.
  constexpr Nanos kFarGreater = 3;
  const bool gives_way = copies[0].second->follows || copies[1].second->follows;
  for (const std::size_t side : {0, 1}) {
    const auto [node, own] = copies[side];
    const auto [other, twin] = copies[1 - side];
    const Tick twin_lag = detector.lag(module, other).value_or(0);
    // A copy that is late because it waits for another machine takes no longer over its ticks.
    sums[node].trails |=
        !gives_way &&
        detector.lag(module, node).value_or(0) > (twin_lag > 0 ? twin_lag + 2 * kBlockTicks : lead) &&
        detector.meter(node).service_ms() > kNotableContrast * detector.meter(other).service_ms();
    if (gives_way && (twin_lag > 0 || own->tick_cost < kFarGreater * twin->tick_cost)) continue;
    const auto [fewer, more] = std::minmax(own->tick_events, twin->tick_events);
    if (static_cast<double>(more) > kNotableContrast * static_cast<double>(fewer + 1) ||
        std::max(machines_[node].lost.instant(), machines_[other].lost.instant()) > kLittleLost)
      continue;
    sums[node].cost += share_of(own->tick_cost, kTickLength) * (1 - machines_[node].lost.instant());
    sums[node].twin_cost += share_of(twin->tick_cost, kTickLength) * context.run->nodes[other].speed;
  }
}

void CapacityGauge::see_costs(const NodeSpec& spec, NodeId node, const Sums& sums, Nanos elapsed) {
  constexpr Nanos kTimeToForget = 600 * kSecond;
  // One stall can make a few ticks many times as dear.
  constexpr double kGreatestStep = 2;
  Machine& machine = machines_[node];
  Watch& watch = watches_[node];
  const double surveyed = 1 / spec.speed;
  if (sums.cost > kTellingWork) {
    const double ratio = std::clamp(sums.cost / sums.twin_cost, machine.slowness / kGreatestStep,
                                    machine.slowness * kGreatestStep);
    watch.log_slowness.add(std::log(ratio), elapsed);
  } else if (!sums.computes) {
    watch.log_slowness.add(std::log(surveyed), elapsed / (kTimeToForget / kTimeToTellSpeed));
  }
  // Its twin may be the slow one.
  machine.slowness = std::max(surveyed, std::exp(watch.log_slowness.mean()));
}

// A machine that turns bad only later has a spell, whose end it will show while it is idle.
void CapacityGauge::see_stay(NodeId node, Nanos now, Nanos elapsed) {
  constexpr Nanos kArrival = 3 * kSecond;
  Machine& machine = machines_[node];
  Watch& watch = watches_[node];
  if (machine.computes) {
    // A long round trip is mostly its host's doing too, and shows only in frames.
    watch.lost_at_last = Situation{0, machine.lost.sure(), machine.delay_ms.sure()}.stalls() / 2;
    // The first seconds at work say more than any time before.
    watch.worked = std::clamp(watch.worked + elapsed, kArrival, kTimeOfARecord);
    machine.record.add(watch.lost_at_last, elapsed * (kTimeOfARecord / watch.worked));
    watch.computes_since = std::min(watch.computes_since, now);
    watch.left_at = now;
    machine.further_loss = std::min(usual_loss_, watch.lost_at_last);
    if (now < watch.computes_since + kArrival) watch.lost_at_first = watch.lost_at_last;
    return;
  }
  watch.computes_since = kNever;
  watch.hidden_loss.add(0, elapsed);
  if (now - kSecond <= watch.left_at) {
    const double at_work = std::min(watch.lost_at_first, watch.lost_at_last);
    watch.hidden_loss = {kTimeToForgive, std::max(at_work - machine.lost.instant(), 0.0)};
  }
  // One that has just been at work need not be judged by others.
  const double usual =
      now - kTimeToForgive < watch.left_at ? std::min(usual_loss_, watch.lost_at_last) : usual_loss_;
  machine.further_loss = std::max(usual, watch.hidden_loss.mean());
  machine.record.add(machine.lost.instant() + usual, elapsed);
}

// One pair alone says nothing of it.
void CapacityGauge::find_usual_loss(const FailureDetector& detector) {
  std::vector<double> losses;
  for (NodeId node = 0; node < machines_.size(); ++node) {
    if (machines_[node].computes && detector.healthy(node)) losses.push_back(machines_[node].lost.sure());
  }
  std::ranges::sort(losses);
  usual_loss_ = losses.size() < 4 ? 0 : losses[losses.size() / 4];
}

void CapacityGauge::see_round_trips(const FailureDetector& detector, Nanos elapsed) {
  const auto own_ms = [&](NodeId node) {
    return machines_[node].computes && detector.up(node) ? detector.meter(node).round_trip_ms() : 0;
  };
  std::vector<double> seen;
  for (NodeId node = 0; node < machines_.size(); ++node) {
    if (own_ms(node) > 0) seen.push_back(own_ms(node));
  }
  std::ranges::sort(seen);
  usual_round_trip_ms_ = seen.empty() ? surveyed_round_trip_ms_ : seen[(seen.size() - 1) / 2];
  for (NodeId node = 0; node < machines_.size(); ++node) {
    const double beyond_ms =
        own_ms(node) > 0 ? own_ms(node) - usual_round_trip_ms_ : watches_[node].surveyed_delay_ms;
    machines_[node].delay_ms.add(std::clamp(beyond_ms, 0.0, kMostDelayMs), elapsed);
  }
}

void CapacityGauge::end_second() {
  work_by_second_.push_back(work_);
  if (work_by_second_.size() > kSecondsOfWork) work_by_second_.pop_front();
  least_work_ = most_work_ = work_;
  for (const std::vector<double>& work : work_by_second_) {
    std::ranges::transform(least_work_, work, least_work_.begin(), std::ranges::min);
    std::ranges::transform(most_work_, work, most_work_.begin(), std::ranges::max);
  }
  for (NodeId node = 0; Watch & watch : watches_) {
    watch.lost_by_second.push_front(static_cast<float>(machines_[node++].lost.sure()));
    if (watch.lost_by_second.size() > kSecondsTogether) watch.lost_by_second.pop_back();
  }
}

void CapacityGauge::review(const RunContext& context, const FailureDetector& detector) {
  const Blueprint& run = *context.run;
  const Nanos now = context.now;
  const Nanos elapsed = std::min(now - std::min(std::exchange(reviewed_at_, now), now), kSecond / 4);
  if (!run.options.paced || !context.running()) return;

  std::vector<Sums> sums(machines_.size());
  for (ModuleId module = 0; module < work_.size(); ++module) see_module(context, detector, module, sums);
  for (NodeId node = 0; node < machines_.size(); ++node) {
    Machine& machine = machines_[node];
    machine.computes = sums[node].computes;
    if (detector.up(node)) see_times(run.nodes[node], node, detector.report(node)->usage, now);
    machine.known = watches_[node].watched >= kSecond / 2 && now < watches_[node].renewed_at + kSecond;
    machine.trailing.add(sums[node].trails ? 1 : 0, elapsed);
    see_costs(run.nodes[node], node, sums[node], elapsed);
    see_stay(node, now, elapsed);
  }
  find_usual_loss(detector);
  see_round_trips(detector, elapsed);
  if (now < second_ends_) return;
  second_ends_ = now + kSecond;
  end_second();
}

bool CapacityGauge::share_cores(NodeId one, NodeId other) const {
  const auto cores = [&](NodeId node) {
    return watches_[node].last ? watches_[node].last->machine.core_set : 0;
  };
  return cores(one) != 0 && cores(one) == cores(other);
}

double CapacityGauge::lost_together(NodeId one, NodeId other) const {
  const std::deque<float>& first = watches_[one].lost_by_second;
  const std::deque<float>& second = watches_[other].lost_by_second;
  const std::size_t seconds = std::min(first.size(), second.size());
  double lost = 0;
  for (std::size_t ago = 0; ago < seconds; ++ago) lost += std::min(first[ago], second[ago]);
  return seconds == 0 ? 0 : lost / static_cast<double>(seconds);
}

}  // namespace myelin
