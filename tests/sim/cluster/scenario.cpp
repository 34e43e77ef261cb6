#include "sim/cluster/scenario.h"

#include <fmt/format.h>

#include "engine/engine.h"
#include "model/load.h"
#include "placement/placement.h"
#include "sim/cluster/burst_scenario.h"
#include "sim/cluster/camera_scenario.h"
#include "sim/cluster/dense_scenario.h"
#include "sim/cluster/random_model.h"
#include "sim/cluster/weather_scenario.h"
#include "sim/cluster/zones.h"
#include "sim/fork/edited_model.h"
#include "unit/placement/assumed_costs.h"

namespace myelin::sim {
namespace {

Tick draw_length(Random& random, Mode mode) {
  if (mode == Mode::kLate || mode == Mode::kSeries) return 1'000'000;
  if (is_timed(mode)) return 30'000;  // stopped once it has recovered
  if (mode == Mode::kRuin) return random.between(1000, 2 * kChunkTicks + 1000);
  const double share = random.unit();
  if (share < 0.02) return random.between(1, 3 * kBlockTicks);
  if (share < 0.72 || mode == Mode::kDiverge) return random.between(200, 1500);
  if (share < 0.75) return kChunkTicks + random.between(-1, 1);
  if (share < 0.93) return random.between(kChunkTicks, kChunkTicks + 1500);
  if (share < 0.99) return random.between(2 * kChunkTicks, 3 * kChunkTicks + 1000);
  return random.between(5 * kChunkTicks, 6 * kChunkTicks);
}

// A timed run has the links of `lab`, of 2 ticks or more. A cut through shorter delays can leave a loop that
// no network keeps in time.
void draw_parts(Random& random, Mode mode, Model& model) {
  const auto is_too_short = [&](const Link& link) {
    return link.lookahead < 2 && model.part(link.source).module == model.part(link.target).module;
  };
  do {
    model.parts = random_parts(random, model);
  } while (is_timed(mode) && std::ranges::any_of(Wiring(model).links, is_too_short));
}

void draw_options(Random& random, Mode mode, Setup& setup) {
  RunOptions& options = setup.options;
  options.end = options.first_tick + draw_length(random, mode);
  options.sensor_modes.resize(setup.model.sensors.size(), SensorMode::kLive);
  if (is_timed(mode)) return;
  options.copies = mode == Mode::kDiverge || random.chance(0.65) ? 2 : 1;
  options.paced = random.chance(0.75);
  if (!options.paced && mode == Mode::kStorm && random.chance(0.01)) options.end += 13 * kChunkTicks;
  options.lead = random.one_of({0, 2, 8, 8}) * kMillisecond;
  if (random.chance(0.15)) {
    options.link_delay = random.between(0, 3 * kMillisecond);
    options.link_jitter = random.between(0, 2 * kMillisecond);
  }
  if (options.paced) return;
  const SensorMode sensors = random.one_of({SensorMode::kLive, SensorMode::kLockstep, SensorMode::kReplay});
  std::ranges::fill(options.sensor_modes, sensors);
}

// Small, since it runs for minutes. With the most channels, the members have room for 16 s of samples.
std::string late_model(Random& random) {
  return fmt::format(R"(
sensor = [{{name = "punctual", to = "a", channels = {}, gain = 2, deadline = 5, delay = 20}},
          {{name = "straggler", to = "b", channels = 2, gain = 2, deadline = 5, delay = 20}}]
projection = [{{from = "a", to = "b", connect = {{fixed_outdegree = 1}}, weight = 0.1, delay = 20}}]
[[module]]
name = "a"
population = [{{name = "p", size = 256, cell = "IF_curr_exp"}}]
[[module]]
name = "b"
interventions = {{deadline = 5, delay = 20}}
population = [{{name = "p", size = 8, cell = "IF_curr_exp"}}]
)",
                     random.one_of({4, 256}));
}

// So that relays pair reports, and let them take turns. With eight nodes, one pair is a member's.
void mirror_under_relays(Setup& setup) {
  setup.options.fan_out = std::min(setup.options.fan_out, 2U);
  setup.plan.members = {0, 1, 2};
  const NodeId first = setup.nodes.size() == 8 ? 2 : 5;
  const NodeId pairs = (setup.nodes.size() - first) / 2;
  for (ModuleId module = 0; Homes & homes : setup.plan.homes) {
    const NodeId one = first + module++ % pairs * 2;
    homes = {one, one + 1};
  }
}

// Now and then the plan knows nothing of them, as when zones are named before a resume.
void add_zones(std::uint64_t seed, Random& random, Setup& setup) {
  for (auto more = random.between(0, 3); more > 0; --more) {
    const std::string name = fmt::format("n{}", setup.nodes.size());
    setup.nodes.push_back(
        {.name = name, .host = name, .threads = 2, .machine = static_cast<NodeId>(setup.nodes.size())});
  }
  const std::vector<std::string> zones = draw_zones(seed, setup.nodes.size());
  for (NodeSpec& node : setup.nodes) node.zone = zones[node.machine];
  if (random.chance(0.2)) return;
  setup.plan = plan_placement(setup.model, Wiring(setup.model), assumed_costs(setup.model), setup.nodes,
                              setup.options.copies);
}

// Guests differ from other holders only once there are chunks.
void add_random_moves(std::uint64_t seed, RunOptions& options) {
  Random random(seed ^ 0x3074e5U);
  options.random_moves = random.one_of({30, 150, 500, 1000}) * kMillisecond;
  options.end += random.one_of({1, 4, 5, 9, 13}) * 1000;
}

void crowd_two_nodes(Random& random, Setup& setup) {
  for (NodeId node = setup.nodes.size(); node < 5; ++node) {
    const std::string name = fmt::format("n{}", node);
    setup.nodes.push_back({.name = name, .host = name, .machine = node});
  }
  for (NodeSpec& node : setup.nodes) node.threads = 1;
  std::ranges::fill(setup.plan.homes, Homes{0, 1});
  setup.options.copies = random.one_of({1, 2, 2});
}

}  // namespace

Mode usual_mode(std::uint64_t seed) {
  constexpr std::array kRare{Mode::kFailover, Mode::kRuin, Mode::kDiverge};
  return seed % 40 < kRare.size() ? kRare[seed % 40] : Mode::kStorm;
}

Scenario draw_scenario(std::uint64_t seed, Mode mode) {
  if (mode == Mode::kBurst) return burst_scenario(seed);
  if (mode == Mode::kWeather) return weather_scenario(seed);
  Random random(~seed);
  Scenario scenario;
  Setup setup{.id = random.next() | RunId{1} << 63U, .numerics = kNumericsVersion};
  if (random.chance(0.2)) setup.options.first_tick = (Tick{1} << 32U) - random.between(0, 1) * kChunkTicks;
  scenario.model_file = random_model(random, setup.options.first_tick, is_timed(mode));
  if (mode == Mode::kLate) scenario.model_file = late_model(random);
  // From a stream of their own, so that a seed's other draws do not depend on them.
  Random for_lists(seed ^ 0x115757U);
  if (seed % 3 != 0 && mode != Mode::kLate)
    scenario.model_file += random_lists(for_lists, parse_model(scenario.model_file));
  if (Random for_learning(seed ^ 0x1ea24U); has_learning(seed) && mode != Mode::kLate) {
    scenario.model_file += random_learning(for_learning, parse_model(scenario.model_file), is_timed(mode));
    draw_paging(for_learning, setup.options);
  }
  Random for_experiments(seed ^ 0xe8be7U);
  const bool experiments = seed / 2000 % 2 == 1 && mode == Mode::kStorm;
  if (experiments) scenario.model_file = with_experiments(for_experiments, scenario.model_file);
  if (seed / 100'000 % 100 == 57 && mode == Mode::kStorm) scenario.model_file += maps_and_scattered_groups();
  if (Random for_cells(seed ^ 0xce115U); has_own_cells(seed) && mode != Mode::kLate)
    scenario.model_file = with_own_cells(for_cells, scenario.model_file);
  if (Random for_steps(seed ^ 0x57e95U); has_steps(seed) && mode != Mode::kLate)
    scenario.model_file = with_steps(for_steps, scenario.model_file);
  Random for_density(seed ^ 0xde95eU);
  const bool dense = is_dense(seed) && mode != Mode::kLate && mode != Mode::kDrift;
  if (dense)
    scenario.model_file += dense_additions(for_density, parse_model(scenario.model_file), is_timed(mode));
  if (has_cameras(seed) && mode != Mode::kLate) scenario.model_file += kCameras;
  scenario.is_cramped = is_cramped(seed) && mode == Mode::kStorm;
  setup.lists_apart = for_lists.chance(0.9);
  setup.model = parse_model(scenario.model_file);
  Random for_parts(seed ^ 0x9a275U);
  if (has_parts(seed)) draw_parts(for_parts, mode, setup.model);
  draw_options(random, mode, setup);
  if (experiments && for_experiments.chance(0.5)) {
    setup.options.paced = false;
    setup.options.lockstep = true;
    std::ranges::fill(setup.options.sensor_modes, SensorMode::kLockstep);
  }
  if (Random for_edit(seed ^ 0xed17U); seed / 10'000'000 == 6 && setup.model.parts.empty())
    edit_model(for_edit, setup);
  // Runs of earlier releases lack it.
  setup.options.exact_end = has_own_cells(seed) || (!setup.model.sensors.empty() && seed % 4 != 3);

  const bool mirrored = seed / 8000 % 3 == 1 && mode != Mode::kDrift && mode != Mode::kLate;
  const auto nodes = static_cast<NodeId>(random.one_of({3, 3, 4, 4, 5, 5, 6, 7}) + (mirrored ? 5 : 0));
  for (NodeId node = 0; node < nodes; ++node) {
    const std::string name = fmt::format("n{}", node);
    setup.nodes.push_back({.name = name, .host = name, .threads = 2, .machine = node});
  }
  if (nodes > 3 && !mirrored && mode == Mode::kStorm && random.chance(0.1))
    setup.nodes.back().machine = random.below(3);
  setup.options.reserves = setup.options.paced && setup.options.copies == 2 && seed / 7 % 2 == 0;
  setup.options.fan_out = std::array{1, 1, 2, 6}[seed / 40 % 4];
  setup.plan = plan_placement(setup.model, Wiring(setup.model), assumed_costs(setup.model), setup.nodes,
                              setup.options.copies);
  scenario.has_zones = has_zones(seed) && mode == Mode::kStorm;
  if (scenario.has_zones) add_zones(seed, random, setup);
  if (mode == Mode::kStorm) setup.plan.departures = 1 + seed / 5 % 3;
  setup.plan.crowded = seed / 3 % 2 == 0;
  if (mirrored) mirror_under_relays(setup);
  if (dense && !scenario.has_zones) spread_densely(for_density, setup);
  if (dense && mode == Mode::kStorm && seed % 4 == 1) add_random_moves(seed, setup.options);
  if (mode == Mode::kDrift) crowd_two_nodes(random, setup);
  if (seed / 10'000'000 == 2 && mode == Mode::kStorm) add_random_moves(seed, setup.options);
  scenario.setup = std::make_shared<const Setup>(std::move(setup));

  if (is_timed(mode)) {
    // A round trip of 1 to 2 ms, and syncs as they were measured: 0.4 ms, and now and then many.
    scenario.wires = {.delay = random.between(500, 800) * kMicrosecond, .jitter = 200 * kMicrosecond};
    scenario.wires.datagram_loss_chance = 0.001;
    scenario.speed = {.compute = 20 * kMicrosecond,
                      .step = random.between(50, 400) * kMicrosecond,
                      .compute_threads = 8,
                      .long_sync_chance = 0.0005,
                      .long_sync = 10 * kMillisecond};
    if (mode != Mode::kDrift) return scenario;
    scenario.speed.compute = 2 * kMicrosecond;
    scenario.speed.step = 400 * kMicrosecond / kCalmSteps / scenario.setup->model.part_count();
    scenario.speed.compute_threads = 1;
    return scenario;
  }
  scenario.wires = {.delay = random.spread(20, 1500) * kMicrosecond,
                    .jitter = random.spread(10, 1000) * kMicrosecond,
                    .per_kilobyte = random.spread(1, 50) * kMicrosecond,
                    .timeout = random.spread(100, 3000) * kMillisecond,
                    .buffer = static_cast<std::size_t>(random.spread(1 << 10, 1 << 20))};
  scenario.speed = {.compute = random.spread(10, 100) * kMicrosecond,
                    .step = random.spread(1, 100) * kMicrosecond,
                    .compute_threads = static_cast<unsigned>(random.between(1, 4)),
                    .sync = random.spread(100, 3000) * kMicrosecond,
                    .long_sync_chance = random.one_of({0.0, 0.001, 0.02})};
  scenario.wires.datagram_loss_chance = random.one_of({0.0, 0.001, 0.02, 0.1});
  scenario.wires.datagram_late_chance = random.one_of({0.0, 0.001, 0.02});
  scenario.wires.datagram_bytes = random.one_of({0, 100, 1400, 1400, 60'000});
  return scenario;
}

std::string describe(const Scenario& scenario) {
  const Setup& setup = *scenario.setup;
  const RunOptions& options = setup.options;
  std::string homes;
  for (const Homes& pair : setup.plan.homes) homes += fmt::format(" {}+{}", pair[0], pair[1]);
  if (scenario.has_zones) homes += ", zones";
  for (const NodeSpec& node : setup.nodes) homes += scenario.has_zones ? " " + domain_of(node) : "";
  return fmt::format(
      "{} nodes, members {}, homes{}, {} copies, {}, ticks {} to {}, {} sensors, {} us one way, {} us a sync",
      setup.nodes.size(), fmt::join(setup.plan.members, ","), homes, options.copies,
      options.paced      ? "paced"
      : options.lockstep ? "lock-step"
                         : "unpaced",
      options.first_tick, options.end, setup.model.sensors.size(),
      (scenario.wires.delay + options.link_delay) / kMicrosecond, scenario.speed.sync / kMicrosecond);
}

}  // namespace myelin::sim
