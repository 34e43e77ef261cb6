// A run on ordinary machines, with no other fault. Its answers must be right. Its timing is only reported.
#include "sim/cluster/stopwatch.h"
#include "sim/cluster/trial.h"

namespace myelin::sim {
namespace {

constexpr Tick kWarmUp = 200;
constexpr Tick kTimedTicks = 2000;

}  // namespace

void Trial::measure_pace() {
  Stopwatch stopwatch(cluster_);
  cluster_.on_step = [&](const Cluster::Step& step, TickOutput&) { stopwatch.see(step); };
  add_user<Reader>(std::vector{kLogStream});
  const Tick from = cluster_.progress().saved + kWarmUp;
  const Tick to = from + kTimedTicks;
  await_ticks(to);
  stop_and_finish();
  cluster_.on_step = nullptr;
  stopwatch.origin = cluster_.history().start_of(0, cluster_.progress().clock);

  const auto lateness = [&](Tick tick) { return stopwatch.worst_lateness(tick, tick + 1); };
  Tick late = 0;
  for (Tick tick = from; tick < to; ++tick) late += lateness(tick) > 0 ? 1 : 0;
  const Nanos lost = std::max<Nanos>(lateness(to - 1), 0) - std::max<Nanos>(lateness(from), 0);
  const auto& accepted = cluster_.history().log().sensors()[0].accepted;

  Tally& tally = cluster_.tally();
  const std::string& name = scenario_.name;
  tally.times[name + ": a second takes"].push_back(kSecond + lost * (kSecond / kTickLength) / kTimedTicks);
  tally.times[name + ": worst lateness"].push_back(stopwatch.worst_lateness(from, to));
  tally.counts[name + ": ticks timed"] += kTimedTicks;
  tally.counts[name + ": ticks late"] += late;
  tally.counts[name + ": samples accepted"] +=
      std::distance(accepted.lower_bound(from), accepted.lower_bound(to));
}

}  // namespace myelin::sim
