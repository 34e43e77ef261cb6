// A burst makes the run late while a machine turns slow, is lost, or both. Simulated time is the same in
// every run, so the time to catch up can be a pass mark.
#include <spdlog/spdlog.h>

#include "sim/cluster/burst_scenario.h"
#include "sim/cluster/trial.h"

namespace myelin::sim {
namespace {

// It is watched for so long after it has caught up, and at most until this time.
constexpr Tick kWatchedTicks = 2000;
constexpr Nanos kLongestRun = 20 * kSecond;
// The run is on time once so many ticks in a row are.
constexpr Tick kTicksOnTime = 200;

// A host stops its guest for a few ms, a few times a second.
void stall_now_and_then(World& world, NodeId node, Nanos until) {
  if (world.now() > until) return;
  world.after(world.random().between(0, 300 * kMillisecond), [&world, node, until] {
    world[node].pause();
    world.after(world.random().between(kMillisecond, 4 * kMillisecond), [&world, node, until] {
      world[node].resume();
      stall_now_and_then(world, node, until);
    });
  });
}

}  // namespace

void Trial::catch_up_after_burst() {
  Random& random = cluster_.random();
  const std::string& trouble = scenario_.name;
  const ModuleId modules = cluster_.setup().model.part_count();
  const Tick from = cluster_.setup().model.stimuli.back().start;
  const Tick to = cluster_.setup().model.stimuli.back().stop;
  const NodeId slow = random.below(2 * kMirrorPairs);
  const NodeId lost = (slow + 2 * random.between(1, kMirrorPairs - 1)) % (2 * kMirrorPairs);
  const bool has_slow_node = trouble.find("slow") != std::string::npos;
  const auto strike = [&] {
    cluster_.note("burst: " + trouble);
    spdlog::info("** n{} may be slow, and n{} lost", slow, lost);
    if (has_slow_node) world()[slow].speed.slowdown = trouble == "very slow" ? 10 : 3;
    if (trouble.ends_with("lost")) world()[lost].lose_power();
  };

  const auto& hand_overs = cluster_.tally().counts["leads taken within a block"];
  const auto hand_overs_before = hand_overs;
  Stopwatch stopwatch(cluster_);
  std::map<std::pair<ModuleId, NodeId>, Tick> last_ticks;
  cluster_.on_step = [&](Cluster::Step step, TickOutput&) {
    for (int more = 1; more < kSurge && step.tick >= from && step.tick < to; ++more)
      step.finished = Machine::current()->spend_step();
    stopwatch.see(step);
    last_ticks[{step.module, step.node}] = step.tick;
  };
  add_user<Reader>(std::vector{kLogStream});
  await_ticks(500);
  stopwatch.origin = cluster_.history().start_of(0, cluster_.progress().clock);
  for (NodeId node = 0; node < cluster_.nodes(); ++node) {
    world()[node].speed.step = scenario_.speed.step * random.between(85, 115) / 100;
    stall_now_and_then(world(), node, kLongestRun);
  }
  world().at(stopwatch.origin + random.between(from - 20, to) * kTickLength, strike);
  await_ticks(from - 100);
  require(last_ticks.size() == 2 * std::size_t{modules}, "a third copy computed before the burst");
  Tick end = to + kWatchedTicks;
  while (cluster_.progress().saved < end) {
    require(world().now() < kLongestRun, "{}: the run does not catch up", trouble);
    if (cluster_.progress().lateness_us * kMicrosecond > kLatestTick)
      end = cluster_.progress().saved + kWatchedTicks;
    world().run_for(50 * kMillisecond);
    std::string line;
    for (const auto& [copy, tick] : last_ticks)
      line += fmt::format(" m{}n{}:{}", copy.first, copy.second, tick - from);
    spdlog::info("** due {},{}", (world().now() - stopwatch.origin) / kTickLength - from, line);
  }
  cluster_.on_step = nullptr;
  const auto computing =
      std::ranges::count_if(last_ticks, [&](const auto& copy) { return copy.second >= end; });
  world()[slow].speed = scenario_.speed;
  world().network().wires.bulk_per_kilobyte = 0;
  cluster_.start(lost);
  stop_and_finish();

  Tick on_time = to;
  for (Tick tick = to; tick < std::min(on_time + kTicksOnTime, end); ++tick) {
    if (stopwatch.worst_lateness(tick, tick + 1).first > kLatestTick) on_time = tick + 1;
  }
  const Nanos worst = stopwatch.worst_lateness(from, end).first;
  const std::string title = fmt::format("{} modules, {}", modules, trouble);
  cluster_.tally().times[title + ": worst lateness"].push_back(worst);
  cluster_.tally().times[title + ": until on time"].push_back((on_time - to) * kTickLength);
  cluster_.tally().counts[title + ": further copies"] += std::ssize(last_ticks) - 2 * std::int64_t{modules};
  // One of 12 modules is a third of a node's work, so that shape gains less from sharing.
  const bool is_coarse = modules < 4 * kMirrorPairs;
  require(worst <= (is_coarse ? 900 : 650) * kMillisecond, "{}: a tick was {} ms late", title,
          worst / kMillisecond);
  require(on_time - to <= (is_coarse ? 3000 : 2200), "{}: the run stayed late for {} ticks", title,
          on_time - to);
  require(is_coarse || hand_overs > hand_overs_before, "{}: every helper waited for a block's end", trouble);
  const InputLog& log = cluster_.history().log();
  for (NodeId node = 0; node < cluster_.nodes(); ++node) {
    require((node == slow && has_slow_node) || !log.mentions(fmt::format("n{} failed: too slow", node)),
            "{}: n{} was called too slow, and never was", trouble, node);
  }
  require(trouble != "sound" || 3 * last_ticks.size() <= 7 * std::size_t{modules},
          "on sound machines, over a third of the modules got helpers");
  require(trouble != "sound" || (computing == 2 * std::int64_t{modules} && !log.mentions("moves from")),
          "a burst on sound machines left the placement changed");
}

}  // namespace myelin::sim
