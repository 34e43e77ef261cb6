// A brain that computes far slower than the clock for minutes, while members of the input log fail. One
// client is punctual, and another sends each sample only when the brain has got to its tick.
#include "protocol/run_context.h"
#include "sim/cluster/trial.h"
#include "sim/cluster/violation.h"

namespace myelin::sim {
namespace {

constexpr Tick kLateness = 2 * msg::kMaxTicksBehind;
constexpr Nanos kTimeOfATick = 8 * kMillisecond;
constexpr Nanos kBetweenFaults = 30 * kSecond;
constexpr Tick kMostLostInAFault = 20;

}  // namespace

void Trial::fall_behind() {
  Random& random = cluster_.random();
  const Progress& progress = cluster_.progress();
  const Tick first = cluster_.setup().options.first_tick;
  await_ticks(first + 300);
  const Tick from = progress.sealed[0];
  for (NodeId node = 0; node < cluster_.nodes(); ++node) world()[node].speed.step = kTimeOfATick;

  Tick faults = 0;
  for (; progress.sealed[0] - progress.saved < kLateness; ++faults) {
    const Tick sealed = progress.sealed[0];
    const Tick saved = progress.saved;
    const NodeId victim = random.chance(0.5) ? cluster_.leader() : random.below(cluster_.nodes());
    cluster_.note("late: power loss", victim);
    world()[victim].lose_power();
    world().run_for(random.spread(100, 5000) * kMillisecond);
    cluster_.start(victim);
    world().run_for(kBetweenFaults);
    require(progress.sealed[0] - sealed >= kBetweenFaults / kTickLength, "the seal fell behind the clock");
    require(progress.saved > saved, "saving stopped at tick {}", saved);
  }
  const Tick to = progress.sealed[0];
  const Tick followed = progress.saved;

  if (random.chance(0.5)) {
    cluster_.note("late: every machine loses power");
    for (NodeId node = 0; node < cluster_.nodes(); ++node) world()[node].lose_power();
    cluster_.start_all();
  }
  for (NodeId node = 0; node < cluster_.nodes(); ++node) world()[node].speed.step = 0;
  await_ticks(to);
  // An order to resume may still stand.
  operator_.machine().kill();
  operator_.start();
  stop_and_finish();

  const std::vector<InputLog::Sensor>& logged = cluster_.history().log().sensors();
  const Tick accepted =
      std::distance(logged[0].accepted.lower_bound(from), logged[0].accepted.lower_bound(to));
  cluster_.tally().counts["late: samples sent"] += to - from;
  cluster_.tally().counts["late: samples refused"] += to - from - accepted;
  require(to - from - accepted <= faults * kMostLostInAFault, "only {} of {} punctual samples were accepted",
          accepted, to - from);
  const auto require_logged = [&](std::uint32_t sensor, Tick stop) {
    for (Tick tick = from; tick < stop; ++tick) {
      require(logged[sensor].accepted.contains(tick) || logged[sensor].late.contains(tick),
              "sensor {} has neither a sample nor a marker for tick {}", sensor, tick);
    }
  };
  require_logged(0, to);
  // Its last few may have been on their way when the brain caught up.
  require_logged(1, followed - kFeedHistory);
}

}  // namespace myelin::sim
