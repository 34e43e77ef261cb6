// One machine of a healthy cluster fails. Simulated time is the same in every run, so it can be a pass mark.
#include "sim/cluster/stopwatch.h"
#include "sim/cluster/trial.h"
#include "sim/cluster/violation.h"

namespace myelin::sim {
namespace {

constexpr Nanos kLongestGapInSaving = 300 * kMillisecond;
constexpr Nanos kLongestWithOneCopy = 10 * kSecond;
constexpr Nanos kFaultLasts = 5 * kSecond;
constexpr Tick kLongestGapInSamples = 19;

// Returns what undoes it.
std::function<void()> strike(Cluster& cluster, NodeId node, const std::string& fault) {
  World& world = cluster.world();
  if (fault == "killed") world[node].kill();
  if (fault == "switched off") world[node].lose_power();
  if (fault == "paused") world[node].pause();
  if (fault == "slowed") world[node].speed.slowdown = 10;
  // Its messages and timers wait for milliseconds, but seldom long enough for others to take it for dead.
  if (fault == "sluggish") world[node].speed.turn = cluster.random().between(kMillisecond, 5 * kMillisecond);
  for (std::uint32_t other = 0; other < world.size() && fault == "cut off"; ++other) {
    world.network().cut(node, other);
    world.network().cut(other, node);
  }
  return [&cluster, &world, node] {
    world.network().mend_all();
    world[node].speed = cluster.scenario().speed;
    world[node].resume();
    cluster.start(node);
  };
}

Tick longest_gap(const InputLog::Sensor& sensor, Tick from, Tick to) {
  Tick longest = 0;
  for (Tick tick = from, gap = 0; tick < to; ++tick) {
    gap = sensor.accepted.contains(tick) ? 0 : gap + 1;
    longest = std::max(longest, gap);
  }
  return longest;
}

}  // namespace

void Trial::measure_failovers(int count) {
  Random& random = cluster_.random();
  Stopwatch stopwatch(cluster_);
  cluster_.on_step = [&](const Cluster::Step& step, TickOutput&) { stopwatch.see(step); };
  auto& reader = add_user<Reader>(all_streams());
  await_ticks(cluster_.progress().saved + random.between(300, kChunkTicks + 300));
  stopwatch.origin = cluster_.history().start_of(0, cluster_.progress().clock);
  std::set<NodeId> slowed;
  for (int done = 0; done < count; ++done) {
    if (done > 0) {
      operator_.doubt();
      cluster_.await("the repair", 2 * kLongestWithOneCopy, [&] { return operator_.sees_redundancy(); });
      world().run_for(random.spread(1, 3000) * kMillisecond);
    }
    measure_failover(stopwatch, reader, slowed);
  }
  stop_and_finish();
  cluster_.on_step = nullptr;
  for (NodeId node = 0; node < cluster_.nodes(); ++node) {
    const bool blamed = cluster_.history().log().mentions(fmt::format("n{} failed: too slow", node));
    require(!blamed || slowed.contains(node), "n{} was called too slow, and never was", node);
  }
}

void Trial::measure_failover(Stopwatch& stopwatch, Reader& reader, std::set<NodeId>& slowed) {
  Random& random = cluster_.random();
  const NodeId node = random.chance(0.4) ? cluster_.leader() : random.below(cluster_.nodes());
  std::string fault = random.one_of({"killed", "switched off", "paused", "cut off", "slowed", "sluggish"});
  // A node that is slow again and again is shunned for minutes.
  if ((fault == "slowed" || fault == "sluggish") && !slowed.insert(node).second) fault = "killed";
  const std::string title = fmt::format("{} {}", node == cluster_.leader() ? "leader" : "node", fault);
  cluster_.note(title, node);
  const Tick from = cluster_.progress().saved;
  const Nanos struck = world().now();
  Nanos last_saved = struck;
  Nanos gap_in_saving = 0;
  reader.take_longest_wait();
  cluster_.on_saved = [&] {
    gap_in_saving = std::max(gap_in_saving, world().now() - std::exchange(last_saved, world().now()));
  };

  const std::function<void()> undo = strike(cluster_, node, fault);
  if (fault == "paused") world().after(kFaultLasts, undo);
  world().run_for(50 * kMillisecond);
  // A module without inputs goes on computing there, for nobody.
  const NodeId useless = fault == "cut off" ? node : kNoNode;
  cluster_.await("two computing copies", kLongestWithOneCopy - (world().now() - struck),
                 [&] { return stopwatch.two_copies_since(world().now() - 10 * kMillisecond, useless); });
  const Nanos with_one_copy = world().now() - struck;
  world().run_for(struck + kFaultLasts - world().now());
  undo();
  world().run_for(kSecond);
  cluster_.on_saved();
  cluster_.on_saved = nullptr;
  const Nanos gap_in_reading = reader.take_longest_wait();

  const Tick to = cluster_.progress().saved;
  const auto [lateness, latest_tick] = stopwatch.worst_lateness(from, to);
  const Tick gap_in_samples = longest_gap(cluster_.history().log().sensors()[0], from, to);
  auto& times = cluster_.tally().times;
  times[title + ": worst lateness"].push_back(lateness);
  times[title + ": longest gap in saving"].push_back(gap_in_saving);
  times[title + ": longest gap in reading"].push_back(gap_in_reading);
  times[title + ": until two copies compute"].push_back(with_one_copy);
  times[title + ": longest gap in samples"].push_back(gap_in_samples * kTickLength);
  const InputLog& log = cluster_.history().log();
  require(log.worst_lateness() >= lateness - kClockError, "{}: the run reports less lateness than it had",
          title);
  require(fault == "slowed" || fault == "sluggish" || log.mentions(fmt::format("n{} failed", node)),
          "{}: the log does not say so", title);
  require(lateness <= kLatestTick, "{}: tick {} was {} us late", title, latest_tick, lateness / kMicrosecond);
  require(gap_in_saving <= kLongestGapInSaving, "{}: nothing saved for {} ms", title,
          gap_in_saving / kMillisecond);
  require(gap_in_reading <= kLongestGapInSaving, "{}: a reader got nothing for {} ms", title,
          gap_in_reading / kMillisecond);
  require(gap_in_samples <= kLongestGapInSamples, "{}: {} ticks in a row without a sample", title,
          gap_in_samples);
}

}  // namespace myelin::sim
