// Judges placements by playing an unpaced run on made-up uneven machines, in max-plus arithmetic: every
// message takes a lognormal time. It shares none of the planner's own reckoning of the pace.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <cmath>
#include <map>
#include <random>

#include "launch/model_costs.h"
#include "model/load.h"
#include "placement/delays.h"
#include "placement/feasibility.h"
#include "placement/pairing.h"
#include "placement/timing.h"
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
      : problem_(problem), arrangement_(problem, homes, nodes_in(homes)), timing_(arrangement_, 0) {}

  // The ms that a tick takes until one copy of every module has it.
  double pace(bool hears_twins, NodeId dead = kNoNode) {
    done_.assign(kTicks, std::vector<double>(timing_.vertices()));
    for (Tick tick = 1; tick < kTicks; ++tick) {
      for (std::uint32_t vertex = 0; vertex < timing_.vertices(); ++vertex) {
        const NodeId node = timing_.node_of(vertex);
        const double step = std::max(timing_.alone_ms(vertex), arrangement_.load(node));
        done_[tick][vertex] = node == dead ? INFINITY
                                           : std::max(done_[tick - 1][vertex] + step,
                                                      known(vertex, tick, hears_twins) + kStepInHop * step);
      }
    }
    double last = 0;
    for (std::uint32_t vertex = 0; vertex < timing_.vertices(); vertex += 2)
      last = std::max(last, std::min(done_.back()[vertex], done_.back()[vertex + 1]));
    return last / kTicks;
  }

 private:
  double known(std::uint32_t vertex, Tick tick, bool hears_twins) {
    double latest = 0;
    for (const LinkId id : problem_.wiring.modules[timing_.module_of(vertex)].incoming) {
      const Link& link = problem_.wiring.links[id];
      if (tick < link.reach) continue;
      double first = INFINITY;
      for (unsigned copy = 0; copy < 2; ++copy) {
        if (!hears_twins && copy != arrangement_.heard_copy(link, vertex % 2)) continue;
        const std::uint32_t source = timing_.vertex_of(link.source, copy);
        const NodeId from = timing_.node_of(source);
        const NodeId to = timing_.node_of(vertex);
        const Cadence cadence = from == to ? Cadence() : problem_.cadence(link);
        const Tick sent =
            cadence.due_at(round_down(tick - link.reach, cadence.timetabled ? 1 : cadence.batch)) - 1;
        first = std::min(first, done_[sent][source] + transit(from, to, sent));
      }
      latest = std::max(latest, first);
    }
    return latest;
  }

  // All frames of one tick between two nodes share a message, and so its luck.
  double transit(NodeId from, NodeId to, Tick sent) const {
    static const std::vector<double> luck = [] {
      std::mt19937 random(1);
      std::vector<double> draws(1 << 16);
      for (double& draw : draws) draw = std::lognormal_distribution(0.0, kTransitSigma)(random);
      return draws;
    }();
    if (from == to) return 0;
    const auto& nodes = problem_.nodes;
    const double median = (nodes[from].conditions.round_trip_ms + nodes[to].conditions.round_trip_ms) / 4;
    const double crowding =
        1 + 4 * std::clamp(std::max(arrangement_.load(from), arrangement_.load(to)) - 0.75, 0.0, 0.25);
    return crowding * median * luck[(from * 40503 + to * 9973 + sent) % luck.size()] + kWakeMs +
           (queue_ms(arrangement_.traffic(from)) + queue_ms(arrangement_.traffic(to))) / 2;
  }

  const Problem& problem_;
  Arrangement arrangement_;
  Timing timing_;
  std::vector<std::vector<double>> done_;  // by tick, then copy
};

struct Paces {
  double hedged = 0;
  double own_side = 0;
  double one_dead = 0;  // whichever first holder is missed most
};

// Each phase of activity is played as if it lasted, and counts for its share of the ticks.
Paces play(const Problem& whole, const std::vector<Pair>& homes) {
  Paces paces;
  std::map<NodeId, double> without;
  for (const Pair& pair : homes) without[pair[0]] = 0;
  for (std::size_t phase = 0; phase < whole.costs.phases.size(); ++phase) {
    Costs costs{{LoadPhase{}}, whole.costs.modules};
    for (ModuleCost& module : costs.modules) module.by_phase = {module.by_phase[phase]};
    const Problem problem{whole.model, whole.wiring, whole.nodes, whole.work, costs};
    Player player(problem, homes);
    const double share = whole.costs.phases[phase].share;
    paces.hedged += share * player.pace(true);
    paces.own_side += share * player.pace(false);
    for (auto& [node, pace] : without) pace += share * player.pace(true, node);
  }
  for (const auto& [node, pace] : without) paces.one_dead = std::max(paces.one_dead, pace);
  return paces;
}

void judge(const std::string& name, const Options& options, PlanOptions planning, bool surveyed) {
  const Model whole = load_model(options.model);
  Costs whole_costs = model_costs(whole, 0);
  double cores = 0;
  for (const ModuleCost& module : whole_costs.modules) cores += module.cores;
  if (options.cores > 0) whole_costs.scale(options.cores / cores);
  std::array<double, 7> means{};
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
    const Paces paces = play({model, wiring, truth, plan.work, costs}, homes);
    const Feasibility expected = assess(model, wiring, costs, nodes, plan, 2, 2 * planning.one_way_ms);
    const std::array figures = {static_cast<double>(nodes_in(homes).size()),
                                paces.hedged,
                                paces.own_side,
                                paces.one_dead,
                                expected.pace,
                                std::ranges::max(expected.nodes, {}, &NodeLoad::cores).cores,
                                seconds};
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
  CLI11_PARSE(app, argc, argv);
  fmt::print("{:<14}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}\n", "", "nodes", "hedged", "own side",
             "one dead", "expected", "cores", "plan, s");
  judge("not surveyed", options, {}, false);
  judge("surveyed", options, {}, true);
  for (const unsigned cap : options.caps)
    judge(fmt::format("at most {}", cap), options, {.most_computing = cap}, true);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
