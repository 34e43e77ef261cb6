// A burst makes the run late while a machine turns slow, is lost, or both. Simulated time is the same in
// every run, so the time to catch up can be a pass mark.
#include "sim/cluster/burst.h"

#include <spdlog/spdlog.h>

#include <set>

#include "engine/engine.h"
#include "model/load.h"
#include "sim/cluster/trial.h"

namespace myelin::sim {
namespace {

constexpr NodeId kPairs = 4;
constexpr NodeId kSpares = 2;
constexpr double kCalmLoad = 0.5;
constexpr Tick kBurstTicks = 110;
constexpr int kStepsInBurst = 18;
// It is watched for so long after it has caught up, and at most until this time.
constexpr Tick kWatchedTicks = 2000;
constexpr Nanos kLongestRun = 20 * kSecond;
// The run is on time once so many ticks in a row are.
constexpr Tick kTicksOnTime = 200;
constexpr std::array kTroubles{"sound", "slow", "very slow", "lost", "slow and lost"};

// Each module has a loop of 2 ms with a neighbour on its machines, and longer links to many others.
std::string lab_like_model(Random& random, ModuleId on_a_node) {
  const ModuleId modules = kPairs * on_a_node;
  std::string text =
      "sensor = [{name = 'range', to = 'm0', channels = 2, gain = 0.1, deadline = 5, delay = 20}]\n";
  for (ModuleId module = 0; module < modules; ++module) {
    text += fmt::format(
        "[[module]]\nname = 'm{}'\npopulation = [{{name = 'rest', size = 4000, cell = 'IF_curr_exp'}},\n"
        "{{name = 'out', size = 4, cell = 'IF_curr_exp', params = {{i_offset = 1.5}}}}]\n",
        module);
    std::map<ModuleId, std::int64_t> delays;
    if (const ModuleId place = module % on_a_node; (place ^ 1U) < on_a_node)
      delays[module - place + (place ^ 1U)] = 2;
    while (delays.size() < 8) {
      if (const ModuleId target = random.below(modules); target != module)
        delays.try_emplace(target, random.between(2, 20));
    }
    for (const auto& [target, delay] : delays) {
      text += fmt::format(
          "[[projection]]\nfrom = 'm{}.out'\nto = 'm{}.out'\nconnect = {{fixed_outdegree = 1}}\n"
          "weight = 0.1\ndelay = {}\n",
          module, target, delay);
    }
  }
  return text;
}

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

Scenario burst_scenario(std::uint64_t seed) {
  Random random(~seed);
  const ModuleId on_a_node = seed / kTroubles.size() % 2 == 0 ? 3 : 8;
  Scenario scenario{.name = kTroubles[seed % kTroubles.size()],
                    .model_file = lab_like_model(random, on_a_node)};
  Setup setup{.id = random.next() | RunId{1} << 63U,
              .numerics = kNumericsVersion,
              .model = parse_model(scenario.model_file)};
  setup.options = {.end = 30'000, .sensor_modes = {SensorMode::kLive}, .reserves = true};
  // One thread stands for several that share each tick.
  for (NodeId node = 0; node < 2 * kPairs + kSpares; ++node) {
    const std::string name = fmt::format("n{}", node);
    setup.nodes.push_back({.name = name, .host = name, .threads = 1, .machine = node});
  }
  for (ModuleId module = 0; module < setup.model.part_count(); ++module)
    setup.plan.homes.push_back({module / on_a_node * 2, module / on_a_node * 2 + 1});
  setup.plan.work.assign(setup.model.part_count(), kCalmLoad / on_a_node);
  setup.plan.bytes.assign(setup.model.part_count(), 3e6);
  setup.plan.members = {0, 2 * kPairs, 2 * kPairs + 1};
  setup.plan.one_way_ms = 1.4;
  scenario.setup = std::make_shared<const Setup>(std::move(setup));
  // A node's checkpoints take 0.3 s in all to send, as those of three full regions do.
  scenario.wires = {.delay = 800 * kMicrosecond,
                    .jitter = 1200 * kMicrosecond,
                    .bulk_per_kilobyte = 6 * kMillisecond / on_a_node,
                    .buffer = 4 << 10,
                    .datagram_loss_chance = 0.001};
  scenario.speed = {.compute = 2 * kMicrosecond,
                    .step = static_cast<Nanos>(kCalmLoad * kTickLength / on_a_node),
                    .compute_threads = 1};
  return scenario;
}

void Trial::catch_up_after_burst() {
  Random& random = cluster_.random();
  const std::string& trouble = scenario_.name;
  const ModuleId modules = cluster_.setup().model.part_count();
  const Tick from = random.between(800, 1100);
  const Tick to = from + kBurstTicks;
  const NodeId slow = random.below(2 * kPairs);
  const NodeId lost = (slow + 2 * random.between(1, kPairs - 1)) % (2 * kPairs);
  const bool has_slow_node = trouble.find("slow") != std::string::npos;
  const auto strike = [&] {
    cluster_.note("burst: " + trouble);
    spdlog::info("** n{} may be slow, and n{} lost", slow, lost);
    if (has_slow_node) world()[slow].speed.slowdown = trouble == "very slow" ? 10 : 3;
    if (trouble.ends_with("lost")) world()[lost].lose_power();
  };

  Stopwatch stopwatch(cluster_);
  std::map<std::pair<ModuleId, NodeId>, Tick> last_ticks;
  cluster_.on_step = [&](Cluster::Step step, TickOutput&) {
    for (int more = 1; more < kStepsInBurst && step.tick >= from && step.tick < to; ++more)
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
  const InputLog& log = cluster_.history().log();
  for (NodeId node = 0; node < cluster_.nodes(); ++node) {
    require((node == slow && has_slow_node) || !log.mentions(fmt::format("n{} failed: too slow", node)),
            "{}: n{} was called too slow, and never was", trouble, node);
  }
  require(trouble != "sound" || (computing == 2 * std::int64_t{modules} && !log.mentions("moves from")),
          "a burst on sound machines left the placement changed");
}

}  // namespace myelin::sim
