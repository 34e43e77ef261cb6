#include "placement/feasibility.h"

#include <numeric>

#include "placement/memory.h"
#include "placement/pace.h"
#include "placement/pairing.h"
#include "placement/upkeep.h"

namespace myelin {
namespace {

constexpr double kSyncMs = 0.6;
constexpr double kLeadMs = double{kDefaultLead} / kMillisecond;

Arrangement arrangement_of(const Problem& problem, const Plan& plan) {
  return {problem, pairs_of(plan), nodes_in(pairs_of(plan))};
}

Limit limit_of(Limit::Kind kind, const Cycle& cycle, const Timing& timing) {
  Limit limit{kind, {}, cycle.cost, cycle.allowance};
  for (const Edge& edge : cycle.edges) limit.where.push_back(timing.module_of(edge.from));
  return limit;
}

Limit slowest_module(const Timing& timing) {
  Limit slowest;
  for (std::uint32_t vertex = 0; vertex < timing.vertices(); ++vertex) {
    if (timing.alone_ms(vertex) > slowest.needed_ms)
      slowest = {Limit::Kind::kModule, {timing.module_of(vertex)}, timing.alone_ms(vertex)};
  }
  return slowest;
}

Limit busiest_node(const Arrangement& arrangement) {
  Limit busiest;
  for (NodeId node = 0; const NodeSpec& spec : arrangement.problem().nodes) {
    const double messages = 2 * arrangement.sent_per_tick(node) * kMessageCores;
    const double needed_ms =
        std::max(arrangement.load(node) + messages / spec.power(), arrangement.bulk_ms(node));
    if (needed_ms > busiest.needed_ms) busiest = {Limit::Kind::kNode, {node}, needed_ms};
    ++node;
  }
  return busiest;
}

// The wall clock is one more vertex, so a path that starts and ends at it is a cycle too.
Limit tightest_path(const Problem& problem, const Timing& timing) {
  const std::uint32_t clock = timing.vertices();
  std::vector<Edge> edges = timing.hops();
  for (std::uint32_t vertex = 0; vertex < clock; ++vertex) {
    edges.push_back({clock, vertex, 0, kLeadMs});
    edges.push_back({vertex, clock, timing.step_ms(vertex), 1});
  }
  // A seal goes to a second member and back, is synced, and goes on to the module.
  const double agreement_ms = 3 * timing.transit_ms() + kSyncMs;
  for (std::size_t index = 0; const Sensor& sensor : problem.model.sensors) {
    for (const ModuleId part : problem.wiring.sensor_targets[index++]) {
      for (unsigned copy = 0; copy < problem.copies; ++copy) {
        edges.push_back({clock, timing.vertex_of(part, copy), agreement_ms,
                         static_cast<double>(sensor.delay - sensor.deadline)});
      }
    }
  }
  Cycle cycle = critical_cycle(clock + 1, edges);
  const auto start = std::ranges::find(cycle.edges, clock, &Edge::from);
  if (start == cycle.edges.end()) return {};
  std::ranges::rotate(cycle.edges, start);
  cycle.edges.erase(cycle.edges.begin());
  return limit_of(Limit::Kind::kPath, cycle, timing);
}

// The cores that all nodes take apart from their modules.
double upkeep(const Arrangement& arrangement) {
  double cores = kInputLogCores;
  for (NodeId node = 0; node < arrangement.problem().nodes.size(); ++node)
    cores += kNodeCores + 2 * arrangement.sent_per_tick(node) * kMessageCores;
  return cores;
}

Limit whole_machine(const Arrangement& arrangement, double cores) {
  if (cores == 0) return {};
  const Problem& problem = arrangement.problem();
  const double work = std::reduce(problem.work.begin(), problem.work.end()) * problem.copies;
  return {Limit::Kind::kMachine, {0}, (work + upkeep(arrangement)) / cores};
}

// A module stands still while the hosts of all its computing copies have stopped them. Without a twin to
// hear, delays that vary also use up the lead.
double stalled_share(const Arrangement& arrangement) {
  constexpr double kMost = 0.5;
  const Problem& problem = arrangement.problem();
  float stolen = 0;
  double spread_ms = 0;
  for (const Pair& homes : arrangement.homes()) {
    const Conditions& first = problem.nodes[homes[0]].conditions;
    const Conditions& last = problem.nodes[homes[problem.copies - 1]].conditions;
    stolen = std::max(stolen, std::min(first.stolen, last.stolen));
    if (problem.copies == 1) spread_ms += first.tail_ms - first.round_trip_ms;
  }
  return std::min(kMost, stolen + spread_ms / static_cast<double>(problem.work.size()) / 2 / kLeadMs);
}

Feasibility judge(const Arrangement& arrangement, double shared_cores) {
  const std::vector<Pair>& homes = arrangement.homes();
  const Arrangement leading(leading_side(arrangement.problem(), homes), homes, nodes_in(homes));
  const Timing timing(leading, leading.problem().options.one_way_ms);
  std::vector<Limit> limits = {
      slowest_module(timing), whole_machine(arrangement, shared_cores), busiest_node(arrangement),
      limit_of(Limit::Kind::kLoop, critical_cycle(timing.vertices(), timing.hops()), timing),
      tightest_path(leading.problem(), timing)};
  std::erase_if(limits, [](const Limit& limit) { return limit.where.empty(); });
  std::ranges::stable_sort(limits, std::greater(), &Limit::share);
  return {.limits = std::move(limits),
          .pace = pace_of(arrangement.problem(), arrangement.homes()),
          .stalled = stalled_share(arrangement)};
}

double longest_round_trip_ms(Problem problem, const Plan& plan, double shared_cores) {
  const auto holds = [&](double ms) {
    problem.options.one_way_ms = ms / 2;
    return judge(arrangement_of(problem, plan), shared_cores).real_time();
  };
  constexpr double kResolutionMs = 0.02;
  if (!holds(0)) return -1;
  double kept = 0;
  double missed = 4;
  for (; holds(missed); missed = std::min(2 * missed, kLongestRoundTripMs)) {
    kept = missed;
    if (kept == kLongestRoundTripMs) return kept;
  }
  while (missed - kept > kResolutionMs) {
    const double middle = (kept + missed) / 2;
    (holds(middle) ? kept : missed) = middle;
  }
  return kept;
}

std::vector<NodeLoad> node_loads(const Arrangement& arrangement, const Plan& plan) {
  const Model& model = arrangement.problem().model;
  const std::vector<NodeSpec>& nodes = arrangement.problem().nodes;
  const unsigned copies = arrangement.problem().copies;
  const std::vector<double> bytes =
      node_bytes(model, arrangement.problem().costs, plan, nodes.size(), copies);
  std::vector<NodeLoad> loads(nodes.size());
  for (NodeId node = 0; node < nodes.size(); ++node) {
    loads[node].bytes = bytes[node];
    loads[node].cores = arrangement.work(node);
    loads[node].sent_per_tick = arrangement.sent_per_tick(node);
    for (NodeId peer = 0; peer < nodes.size(); ++peer)
      loads[node].peers += arrangement.sends(node, peer) ? 1 : 0;
  }
  for (ModuleId module = 0; module < model.part_count(); ++module) {
    for (const NodeId node : std::span(plan.homes[module]).first(copies))
      loads[node].computes.push_back(module);
    if (copies == 1) loads[plan.homes[module][1]].stores.push_back(module);
  }
  return loads;
}

}  // namespace

Feasibility assess(const Model& model, const Wiring& wiring, const Costs& costs,
                   const std::vector<NodeSpec>& nodes, const Plan& plan, unsigned copies,
                   double round_trip_ms, double shared_cores) {
  const std::vector<double> work = costs.work();
  const Arrangement arrangement = arrangement_of({model,
                                                  wiring,
                                                  nodes,
                                                  work,
                                                  costs,
                                                  copies,
                                                  {.one_way_ms = round_trip_ms / 2,
                                                   .departures = plan.departures,
                                                   .relayed = plan.relayed,
                                                   .one_sided = plan.one_sided}},
                                                 plan);
  Feasibility result = judge(arrangement, shared_cores);
  result.nodes = node_loads(arrangement, plan);
  const double upkeep_of_each = upkeep(arrangement) / copies / static_cast<double>(costs.modules.size());
  for (ModuleId module = 0; module < costs.modules.size(); ++module) {
    double slowness = 0;
    for (const NodeId node : std::span(plan.homes[module]).first(copies)) slowness += 1 / nodes[node].speed;
    result.cores.push_back(costs.modules[module].cores * slowness / copies + upkeep_of_each);
  }
  std::vector<double> paces = pace_by_phase(arrangement.problem(), arrangement.homes());
  for (std::size_t phase = 0; shared_cores > 0 && phase < paces.size(); ++phase)
    paces[phase] =
        std::max(paces[phase], (costs.total_in(phase) * copies + upkeep(arrangement)) / shared_cores);
  result.wall_s = std::max(1.0, paced_ms(costs, paces));
  result.longest_round_trip_ms = longest_round_trip_ms(arrangement.problem(), plan, shared_cores);
  return result;
}

}  // namespace myelin
