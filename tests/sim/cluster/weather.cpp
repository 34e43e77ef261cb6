// Machines turn bad for seconds, as virtual ones do on busy hosts. Simulated time is the same in every run,
// so the share of late ticks can be a pass mark.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "sim/cluster/trial.h"
#include "sim/cluster/weather_scenario.h"

namespace myelin::sim {
namespace {

constexpr Nanos kWeatherLasts = 30 * kSecond;
// Two twins that turn bad at the same instant must first be seen to, and then moved.
constexpr Tick kLongestSpell = 300;
constexpr Tick kMostLateTicks = 600;
constexpr Nanos kGust = 250 * kMillisecond;

// What a host takes from its guests. Most hosts are seldom busy, and a few are for a third of the time.
class Climate {
 public:
  Climate(Random& random, const std::string& kind) : is_crowded_(kind == "crowded") {
    if (kind == "unsettled" || kind == "long hops" || kind == "tight hosts")
      calm_for_ = random.one_of({400, 400, 60, 60, 20}) * kSecond;
    // As measured on shared machines: many are a little bad, and often.
    if (is_crowded_) calm_for_ = random.one_of({400, 400, 10, 10, 5}) * kSecond;
  }

  double next(Random& random) {
    if (gusts_left_ == 0 && random.chance(static_cast<double>(kGust) / static_cast<double>(calm_for_)))
      turn_bad(0.1 + (is_crowded_ ? 0.3 : 0.5) * random.unit(), random.spread(1, 24) * kSecond);
    const double aim = gusts_left_ > 0 ? level_ : 0.015;
    gusts_left_ -= gusts_left_ > 0 ? 1 : 0;
    stolen_ += (aim - stolen_) * (0.2 + 0.8 * random.unit());
    return stolen_;
  }
  void turn_bad(double level, Nanos time) {
    level_ = level;
    gusts_left_ = time / kGust;
  }

 private:
  bool is_crowded_;
  Nanos calm_for_ = kNever;  // on average
  std::int64_t gusts_left_ = 0;
  double level_ = 0;
  double stolen_ = 0;
};

// The share `in_stalls` of that again comes as stalls of the whole machine, which no clock of its own
// accounts for.
void blow(World& world, NodeId node, double stolen, double in_stalls) {
  constexpr Nanos kMeanStall = 2 * kMillisecond;
  world[node].speed.stolen = stolen * (0.75 + 0.5 * world.random().unit());
  for (Nanos at = 0; at < kGust; at += 2 * kMeanStall) {
    if (!world.random().chance(2 * in_stalls * stolen)) continue;
    world.after(at, [&world, node] { world[node].pause(); });
    world.after(at + world.random().between(0, 2 * kMeanStall - 1), [&world, node] { world[node].resume(); });
  }
}

// What a machine adds to a round trip. It shows only at work, and lasts for longer than a run of this test.
class Congestion {
 public:
  explicit Congestion(Random& random) : aim_ms_(draw(random)) {}

  Nanos next(Random& random) {
    if (random.chance(static_cast<double>(kGust) / static_cast<double>(40 * kSecond))) aim_ms_ = draw(random);
    return static_cast<Nanos>(aim_ms_ * (0.5 + random.unit()) * kMillisecond);
  }

 private:
  static double draw(Random& random) { return random.one_of({0.0, 0.0, 0.0, 0.3, 0.6, 1.0, 2.0, 3.5}); }

  double aim_ms_;
};

// By a host that takes `tightness` at a third of a load. Beyond a half, the guest's network wants cores too.
double taken_under(double load, double tightness) {
  return tightness * std::sqrt(3 * std::max(load, 0.1)) + 0.8 * std::max(load - 0.45, 0.0);
}

struct Spells {
  Tick late = 0;
  Tick longest = 0;
};

Spells late_spells(const Stopwatch& stopwatch, Tick from, Tick to) {
  Spells spells;
  for (Tick tick = from, length = 0; tick < to; ++tick) {
    length = stopwatch.worst_lateness(tick, tick + 1).first > 0 ? length + 1 : 0;
    spells = {spells.late + (length > 0 ? 1 : 0), std::max(spells.longest, length)};
  }
  return spells;
}

}  // namespace

void Trial::ride_out_weather() {
  Random random(cluster_.setup().id);  // the same weather whatever the nodes do
  const std::string& kind = scenario_.name;
  // A real node's tick waits for any of its threads, and its frames for the thread of its network.
  const bool is_crowded = kind == "crowded";
  const bool has_long_hops = kind == "long hops";
  const bool has_tight_hosts = kind == "tight hosts";
  Stopwatch stopwatch(cluster_);
  std::map<std::pair<ModuleId, NodeId>, Nanos> last_steps;
  std::int64_t copies_begun = 0;
  std::vector<int> steps(cluster_.nodes());  // since the last gust began
  cluster_.on_step = [&](const Cluster::Step& step, TickOutput&) {
    stopwatch.see(step);
    ++steps[step.node];
    const auto [last, is_new] = last_steps.try_emplace({step.module, step.node}, step.finished);
    copies_begun += is_new || step.finished > std::exchange(last->second, step.finished) + kSecond ? 1 : 0;
  };
  add_user<Reader>(std::vector{kLogStream});
  await_ticks(1000);
  stopwatch.origin = cluster_.history().start_of(0, cluster_.progress().clock);
  const Tick from = cluster_.progress().saved;
  const std::int64_t at_first = copies_begun;

  // The last spare and the first machine are guests of one host.
  std::vector<Climate> hosts;
  while (hosts.size() + 1 < cluster_.nodes()) hosts.emplace_back(random, kind);
  for (NodeId node = 0; node < cluster_.nodes(); ++node)
    world()[node].speed.step = scenario_.speed.step * random.between(90, 110) / 100;
  const std::size_t pair = random.below(kPairsInWeather);
  std::vector<Congestion> congestion;
  while (has_long_hops && congestion.size() < cluster_.nodes()) congestion.emplace_back(random);
  std::vector<double> tightness;
  while (has_tight_hosts && tightness.size() < cluster_.nodes())
    tightness.push_back(random.one_of({0.02, 0.03, 0.05, 0.15, 0.19}));
  for (Nanos time = 0; time < kWeatherLasts; time += kGust) {
    std::vector<double> stolen;
    for (Climate& host : hosts) {
      const bool is_hit = kind == "all bad" || (kind == "both twins" && stolen.size() / 2 == pair);
      if (is_hit && time == 5 * kSecond) host.turn_bad(kind == "all bad" ? 0.25 : 0.5, 15 * kSecond);
      stolen.push_back(host.next(random));
    }
    for (NodeId node = 0; node < cluster_.nodes(); ++node) {
      double taken = stolen[node % stolen.size()];
      const double load = std::exchange(steps[node], 0) * cluster_.setup().plan.work[0] /
                          static_cast<double>(time == 0 ? from : kGust / kTickLength);
      if (has_tight_hosts) taken = std::min(taken + taken_under(load, tightness[node]), 0.6);
      // A host takes less from a guest that seldom wants to run.
      blow(world(), node,
           taken / (load > 0     ? 1
                    : is_crowded ? 4
                                 : 2),
           is_crowded || has_tight_hosts ? 1 : 0.25);
      if (!has_long_hops && !has_tight_hosts) continue;
      // On shared machines, each tenth that is stolen beyond the first adds a ms.
      const Nanos lag = static_cast<Nanos>(std::max(taken - 0.1, 0.0) * 10 * kMillisecond) +
                        (has_long_hops ? congestion[node].next(random) : 0);
      world().network().wires.lag_into[node] = lag / (load > 0 ? 1 : 4);
    }
    spdlog::info("** {} ms late, stolen {:.2f}", cluster_.progress().lateness_us / 1000,
                 fmt::join(stolen, " "));
    world().run_for(kGust);
  }
  for (NodeId node = 0; node < cluster_.nodes(); ++node) world()[node].speed = scenario_.speed;
  const Tick to = cluster_.progress().saved;
  const std::int64_t moves = copies_begun - at_first;
  world().network().wires.bulk_per_kilobyte = 0;
  world().network().wires.lag_into.clear();
  stop_and_finish();
  cluster_.on_step = nullptr;

  const Spells spells = late_spells(stopwatch, from, to);
  const std::string title = fmt::format("{}, {:.0f}% full", kind, 300 * cluster_.setup().plan.work[0]);
  cluster_.tally().counts[title + ": ticks"] += to - from;
  cluster_.tally().counts[title + ": late ticks"] += spells.late;
  cluster_.tally().counts[title + ": copies moved"] += moves;
  cluster_.tally().times[title + ": longest spell"].push_back(spells.longest * kTickLength);
  cluster_.tally().times[title + ": worst lateness"].push_back(stopwatch.worst_lateness(from, to).first);
  // Where no machine is better than another, there is nothing to be gained.
  const bool is_even = kind == "calm" || kind == "all bad";
  const int most_moves_of_each = is_even ? 0 : is_crowded || has_long_hops ? 3 : has_tight_hosts ? 2 : 1;
  require(moves <= most_moves_of_each * at_first, "{}: {} copies moved", title, moves);
  require(kind != "calm" || spells.late == 0, "{}: {} ticks were late", title, spells.late);
  require(is_even || spells.longest <= kLongestSpell, "{}: {} ticks in a row were late", title,
          spells.longest);
  require(is_even || spells.late <= kMostLateTicks, "{}: {} ticks were late", title, spells.late);
  require(!cluster_.history().log().mentions("failed"), "{}: a keeper was replaced", title);
}

}  // namespace myelin::sim
