// Judges placements by playing runs on made-up uneven machines, in max-plus arithmetic: every
// message takes a lognormal time. It shares none of the planner's own reckoning of the pace.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <cmath>
#include <map>
#include <numeric>
#include <random>

#include "launch/model_costs.h"
#include "model/load.h"
#include "placement/delays.h"
#include "placement/feasibility.h"
#include "placement/pairing.h"
#include "placement/timing.h"
#include "protocol/leads.h"
#include "splitting/splitting.h"

namespace myelin {
namespace {

constexpr Tick kTicks = 500;
constexpr double kTransitSigma = 0.55;
constexpr float kTailOverMedian = 1.65;  // of a round trip, whose two ways each have that sigma

struct Options {
  std::string model;
  unsigned machines = 40;
  unsigned threads = 7;
  unsigned sets = 3;
  float round_trip_ms = 3;
  float spread = 0.45;
  float error = 0.15;
  double cores = 0;
  std::vector<unsigned> caps;
  bool headroom = false;
  double loaded = 1.25;
  double weather = 0.5;
  Tick paced_ticks = 0;
};

// As on shared hosts, a machine with a long round trip also loses time to its neighbours.
std::vector<NodeSpec> draw_machines(const Options& options, std::mt19937& random) {
  std::normal_distribution<float> normal;
  std::vector<NodeSpec> nodes;
  for (unsigned node = 0; node < options.machines; ++node) {
    const float badness = options.spread * normal(random);
    const float round_trip = options.round_trip_ms * std::exp(badness);
    const float speed = std::exp(-0.4F * std::max(badness, -0.2F) + 0.2F * options.spread * normal(random));
    nodes.push_back({.threads = options.threads,
                     .machine = node,
                     .speed = speed,
                     .conditions = {round_trip, kTailOverMedian * round_trip}});
  }
  return nodes;
}

std::vector<NodeSpec> as_surveyed(std::vector<NodeSpec> nodes, const Options& options, std::mt19937& random) {
  std::lognormal_distribution<float> error(0, options.error);
  for (NodeSpec& node : nodes) {
    const float factor = error(random);
    node.conditions.round_trip_ms *= factor;
    node.conditions.tail_ms *= factor;
    node.speed = std::sqrt(node.speed * error(random));
  }
  return nodes;
}

class Player {
 public:
  Player(const Problem& problem, const std::vector<Pair>& homes)
      : problem_(problem), arrangement_(problem, homes, nodes_in(homes)), timing_(arrangement_, 0) {
    for (std::uint32_t vertex = 0; vertex < timing_.vertices(); ++vertex) {
      step_ms_.push_back(std::max(timing_.alone_ms(vertex), arrangement_.load(timing_.node_of(vertex))));
      std::vector<Input>& inputs = inputs_.emplace_back();
      for (const LinkId id : problem.wiring.modules[timing_.module_of(vertex)].incoming) {
        const Link& link = problem.wiring.links[id];
        inputs.push_back({link.reach, {feed(link, 0, vertex), feed(link, 1, vertex)}});
      }
    }
  }

  // The ms that a tick takes until one copy of every module has it.
  double pace(bool hears_twins, NodeId dead = kNoNode) {
    done_.assign(kTicks, std::vector<double>(timing_.vertices()));
    for (Tick tick = 1; tick < kTicks; ++tick) compute(tick, 0, hears_twins, dead);
    return finished(kTicks - 1) / kTicks;
  }

  // Of a paced run, in which round trips are longer than surveyed, and each machine has spells of its own.
  // Time that is lost for longer than a move takes is written off.
  double late_share(const Options& options) {
    constexpr Tick kSpellTicks = 300;
    constexpr double kLeadMs = static_cast<double>(kDefaultLead) / kMillisecond;
    std::mt19937 random(1);
    std::normal_distribution<double> normal(0, options.weather);
    Tick late = 0;
    for (Tick played = 0; played < options.paced_ticks; played += kSpellTicks) {
      for (Weather& machine : weather_) {
        const double badness = normal(random);
        // On shared machines, a round trip three times as long comes with a third more time for the work.
        machine = {options.loaded * std::exp(badness), std::exp(0.25 * std::max(badness, 0.0))};
      }
      done_.assign(kSpellTicks, std::vector<double>(timing_.vertices()));
      for (Tick tick = 1; tick < kSpellTicks; ++tick) {
        compute(tick, static_cast<double>(tick), true, kNoNode);
        late += finished(tick) > static_cast<double>(tick + 1) + kLeadMs ? 1 : 0;
      }
    }
    return static_cast<double>(late) / static_cast<double>(std::max<Tick>(options.paced_ticks, 1));
  }

 private:
  // How many times as long as usual a machine takes.
  struct Weather {
    double over_frames = 1;
    double over_work = 1;
  };

  void compute(Tick tick, double allowed_at, bool hears_twins, NodeId dead) {
    // Traces of paced runs show a whole step in each hop, since a node's modules then compute at once.
    const double in_hop = allowed_at > 0 ? 1 : kStepInHop;
    for (std::uint32_t vertex = 0; vertex < timing_.vertices(); ++vertex) {
      const NodeId node = timing_.node_of(vertex);
      const double step = step_ms_[vertex] * weather_[node].over_work;
      done_[tick][vertex] = node == dead ? INFINITY
                                         : std::max(std::max(done_[tick - 1][vertex], allowed_at) + step,
                                                    known(vertex, tick, hears_twins) + in_hop * step);
    }
  }

  double finished(Tick tick) const {
    double last = 0;
    for (std::uint32_t vertex = 0; vertex < timing_.vertices(); vertex += 2)
      last = std::max(last, std::min(done_[tick][vertex], done_[tick][vertex + 1]));
    return last;
  }

  // From one copy of a link's source to one of its target.
  struct Feed {
    std::uint32_t source;
    NodeId from;
    bool is_own_side;
    std::vector<Tick> waits;  // by tick, within the cadence's period: until its frame is due
    double crowding;
    double fixed_ms;
  };
  struct Input {
    Tick reach;
    std::array<Feed, 2> feeds;
  };

  Feed feed(const Link& link, unsigned copy, std::uint32_t vertex) const {
    const std::uint32_t source = timing_.vertex_of(link.source, copy);
    const NodeId from = timing_.node_of(source);
    const NodeId to = timing_.node_of(vertex);
    const Cadence cadence = from == to ? Cadence() : problem_.cadence(link);
    std::vector<Tick> waits(cadence.timetabled ? kTimetableTicks : cadence.batch);
    for (Tick tick = 0; tick < std::ssize(waits); ++tick)
      waits[tick] = cadence.due_at(cadence.timetabled ? tick : 0) - 1 - tick;
    const double load = std::max(arrangement_.load(from), arrangement_.load(to));
    return {source,
            from,
            copy == arrangement_.heard_copy(link, vertex % 2),
            waits,
            1 + 4 * std::clamp(load - 0.75, 0.0, 0.25),
            kWakeMs + (queue_ms(arrangement_.traffic(from)) + queue_ms(arrangement_.traffic(to))) / 2};
  }

  double known(std::uint32_t vertex, Tick tick, bool hears_twins) {
    const NodeId to = timing_.node_of(vertex);
    double latest = 0;
    for (const auto& [reach, feeds] : inputs_[vertex]) {
      if (tick < reach) continue;
      double first = INFINITY;
      for (const Feed& feed : feeds) {
        if (first <= latest || (!hears_twins && !feed.is_own_side)) continue;
        const auto needed = static_cast<std::uint32_t>(tick - reach);
        const Tick sent = needed + feed.waits[needed % static_cast<std::uint32_t>(feed.waits.size())];
        first = std::min(first, done_[sent][feed.source] + transit(feed, to, sent));
      }
      latest = std::max(latest, first);
    }
    return latest;
  }

  // All frames of one tick between two nodes share a message, and so its luck.
  double transit(const Feed& feed, NodeId to, Tick sent) const {
    constexpr std::size_t kDraws = 1 << 12;
    static const std::vector<double> luck = [] {
      std::mt19937 random(1);
      std::vector<double> draws(kDraws);
      for (double& draw : draws) draw = std::lognormal_distribution(0.0, kTransitSigma)(random);
      return draws;
    }();
    if (feed.from == to) return 0;
    const auto round_trip_ms = [&](NodeId node) {
      return problem_.nodes[node].conditions.round_trip_ms * weather_[node].over_frames;
    };
    const double median = (round_trip_ms(feed.from) + round_trip_ms(to)) / 4;
    return feed.crowding * median * luck[(feed.from * 40503 + to * 9973 + sent) % kDraws] + feed.fixed_ms;
  }

  const Problem& problem_;
  Arrangement arrangement_;
  Timing timing_;
  std::vector<Weather> weather_{problem_.nodes.size()};
  std::vector<double> step_ms_;             // by copy
  std::vector<std::vector<Input>> inputs_;  // likewise
  std::vector<std::vector<double>> done_;   // by tick, then copy
};

struct Paces {
  double hedged = 0;
  double own_side = 0;
  double one_dead = 0;  // whichever first holder is missed most
  double late = 0;
};

// Each phase of activity is played as if it lasted, and counts for its share of the ticks.
Paces play(const Problem& whole, const std::vector<Pair>& homes, const Options& options) {
  Paces paces;
  std::map<NodeId, double> without;
  for (const Pair& pair : homes) without[pair[0]] = 0;
  for (std::size_t phase = 0; phase < whole.costs.phases.size(); ++phase) {
    Costs costs{{LoadPhase{}}, whole.costs.modules};
    for (ModuleCost& module : costs.modules) module.by_phase = {module.by_phase[phase]};
    const Problem problem{whole.model, whole.wiring, whole.nodes, whole.work, costs, 2, whole.options};
    Player player(problem, homes);
    const double share = whole.costs.phases[phase].share;
    paces.hedged += share * player.pace(true);
    paces.own_side += share * player.pace(false);
    for (auto& [node, pace] : without) pace += share * player.pace(true, node);
    paces.late += share * player.late_share(options);
  }
  for (const auto& [node, pace] : without) paces.one_dead = std::max(paces.one_dead, pace);
  return paces;
}

double cut_tight_loops(const Wiring& wiring, const std::vector<Pair>& homes) {
  return static_cast<double>(std::ranges::count_if(wiring.links, [&](const Link& link) {
    return link.source < link.target && link.reach_back > 0 &&
           link.reach + link.reach_back <= kShortLoopTicks && homes[link.source][0] != homes[link.target][0];
  }));
}

void judge(const std::string& name, const Options& options, PlanOptions planning, bool surveyed) {
  const Model whole = load_model(options.model);
  Costs whole_costs = model_costs(whole, 0);
  double cores = 0;
  for (const ModuleCost& module : whole_costs.modules) cores += module.cores;
  if (options.cores > 0) whole_costs.scale(options.cores / cores);
  std::array<double, 10> means{};
  planning.headroom = options.headroom;
  for (unsigned set = 0; set < options.sets; ++set) {
    std::mt19937 random(set);
    const std::vector<NodeSpec> truth = draw_machines(options, random);
    std::vector<NodeSpec> nodes = as_surveyed(truth, options, random);
    if (surveyed) planning.one_way_ms = usual_conditions(nodes)->round_trip_ms / 2;
    for (NodeSpec& node : nodes) node.conditions = surveyed ? node.conditions : Conditions{};
    Model model = whole;
    const auto began = std::chrono::steady_clock::now();
    const Splitting splitting = choose_parts(model, whole_costs, {nodes, 2, planning}, {});
    model.parts = splitting.parts;
    const Wiring wiring(model);
    const Costs& costs = splitting.costs;
    const Plan& plan = splitting.plan;
    const double seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
    const std::vector<Pair> homes = pairs_of(plan);
    const PlanOptions cadences{.one_way_ms = plan.one_way_ms, .departures = plan.departures};
    const Paces paces = play({model, wiring, truth, plan.work, costs, 2, cadences}, homes, options);
    const Feasibility expected = assess(model, wiring, costs, nodes, plan, 2, 2 * planning.one_way_ms);
    const std::array figures = {static_cast<double>(nodes_in(homes).size()),
                                paces.hedged,
                                paces.own_side,
                                paces.one_dead,
                                cut_tight_loops(wiring, homes),
                                100 * paces.late,
                                expected.pace,
                                std::ranges::max(expected.nodes, {}, &NodeLoad::cores).cores,
                                seconds,
                                std::transform_reduce(expected.nodes.begin(), expected.nodes.end(), 0.0,
                                                      std::plus(), std::mem_fn(&NodeLoad::sent_per_tick))};
    for (std::size_t index = 0; index < means.size(); ++index) means[index] += figures[index] / options.sets;
  }
  fmt::print("{:<14}", name);
  for (const double mean : means) fmt::print("{:>10.2f}", mean);
  fmt::print("\n");
}

}  // namespace
}  // namespace myelin

int main(int argc, char** argv) try {
  using namespace myelin;
  Options options;
  CLI::App app("The ms that a tick takes with each placement, as a mean over sets of uneven machines");
  app.add_option("MODEL", options.model)->required();
  app.add_option("--machines", options.machines)->check(CLI::Range(3, 1000));
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  app.add_option("--sets", options.sets)->check(CLI::PositiveNumber);
  app.add_option("--round-trip", options.round_trip_ms, "Of the median machine, in ms");
  app.add_option("--spread", options.spread, "Of the logarithms of the machines' round trips");
  app.add_option("--error", options.error, "Of the logarithm of a surveyed figure");
  app.add_option("--cores", options.cores,
                 "That one copy of the model takes (default: as a trial finds here)");
  app.add_option("--caps", options.caps, "Values of --compute-nodes to try too");
  app.add_flag("--headroom", options.headroom, "As a run on a cluster has without --full");
  app.add_option("--paced", options.paced_ticks,
                 "Ticks to play in changing weather, for the share of late ones");
  app.add_option("--loaded", options.loaded, "How many times as long as surveyed a round trip then is");
  app.add_option("--weather", options.weather,
                 "Of the logarithm of a machine's round trip from spell to spell");
  CLI11_PARSE(app, argc, argv);
  fmt::print("{:<14}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}\n", "", "nodes", "hedged",
             "own side", "one dead", "cut loops", "late, %", "expected", "cores", "plan, s", "messages");
  judge("not surveyed", options, {}, false);
  judge("surveyed", options, {}, true);
  for (const unsigned cap : options.caps)
    judge(fmt::format("at most {}", cap), options, {.most_computing = cap}, true);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
