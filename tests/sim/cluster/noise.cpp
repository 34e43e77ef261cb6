// A healthy cluster on shared machines: one node or all stall for moments, and now and then a lost packet
// holds up its connection. The sensor's client is punctual, so next to none of its samples may be refused.
#include <numeric>

#include "sim/cluster/trial.h"
#include "sim/cluster/violation.h"

namespace myelin::sim {
namespace {

constexpr Nanos kNoiseLasts = 5 * kSecond;
constexpr Nanos kLongestNoiseStall = 40 * kMillisecond;
constexpr double kLeastAccepted = 0.998;
constexpr Tick kMostLostToALaggingLeader = 100;

// The leader's machine takes everything in too late for any sample, but is never silent. Returns those ticks.
std::pair<Tick, Tick> make_leader_lag(Cluster& cluster) {
  World& world = cluster.world();
  world.run_for(5 * kSecond);  // it may just have handed over
  const Tick from = cluster.progress().saved;
  world.network().wires.lag_into[cluster.leader()] = cluster.random().between(5, 9) * kMillisecond;
  world.run_for(2 * kSecond);
  world.network().wires.lag_into.clear();
  return {from, cluster.progress().saved};
}

}  // namespace

void Trial::endure_noise() {
  Random& random = cluster_.random();
  await_ticks(cluster_.progress().saved + 300);
  const Tick from = cluster_.progress().saved;
  Wires& wires = world().network().wires;
  wires.stall_chance = wires.datagram_loss_chance = 0.001;
  wires.stall = kLongestNoiseStall / 2;
  for (const Nanos end = world().now() + kNoiseLasts; world().now() < end;) {
    std::vector<NodeId> stalled(1, random.chance(0.4) ? cluster_.leader() : random.below(cluster_.nodes()));
    if (random.chance(0.1)) {
      stalled.resize(cluster_.nodes());
      std::iota(stalled.begin(), stalled.end(), 0);
    }
    for (const NodeId node : stalled) world()[node].pause();
    world().run_for(random.spread(kMillisecond, kLongestNoiseStall));
    for (const NodeId node : stalled) world()[node].resume();
    world().run_for(random.spread(20, 400) * kMillisecond);
  }
  wires = scenario_.wires;

  const Tick to = cluster_.progress().saved;
  const auto [lag_from, lag_to] = random.chance(0.4) ? make_leader_lag(cluster_) : std::pair(to, to);
  stop_and_finish();
  const InputLog::Sensor& sensor = cluster_.history().log().sensors()[0];
  const Tick accepted = std::distance(sensor.accepted.lower_bound(from), sensor.accepted.lower_bound(to));
  cluster_.tally().counts["noise: samples sent"] += to - from;
  cluster_.tally().counts["noise: samples refused"] += to - from - accepted;
  require(static_cast<double>(accepted) > kLeastAccepted * static_cast<double>(to - from),
          "only {} of {} punctual samples were accepted", accepted, to - from);
  const Tick lost = lag_to - lag_from -
                    std::distance(sensor.accepted.lower_bound(lag_from), sensor.accepted.lower_bound(lag_to));
  cluster_.tally().counts["noise: samples sent to a lagging leader"] += lag_to - lag_from;
  cluster_.tally().counts["noise: samples lost to a lagging leader"] += lost;
  require(lost <= kMostLostToALaggingLeader, "a lagging leader refused {} punctual samples", lost);
}

}  // namespace myelin::sim
