#include "placement/feasibility.h"

#include "placement/memory.h"
#include "placement/pace.h"
#include "placement/pairing.h"

namespace myelin {
namespace {

constexpr double kSyncMs = 0.6;
constexpr double kLeadMs = double{kDefaultLead} / kMillisecond;

Arrangement arrangement_of(const Problem& problem, const Plan& plan) {
  std::vector<Pair> homes;
  homes.reserve(plan.homes.size());
  for (const Homes& holders : plan.homes) homes.push_back({holders[0], holders[1]});
  return {problem, homes, nodes_in(homes)};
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

template <class NeededMs>
Limit busiest_node(Limit::Kind kind, std::size_t nodes, const NeededMs& needed_ms) {
  Limit busiest;
  for (NodeId node = 0; node < nodes; ++node) {
    if (needed_ms(node) > busiest.needed_ms) busiest = {kind, {node}, needed_ms(node)};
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
  for (const Sensor& sensor : problem.model.sensors) {
    for (const Share& share : shares_of(problem.model, sensor.to)) {
      for (unsigned copy = 0; copy < problem.copies; ++copy) {
        edges.push_back({clock, timing.vertex_of(share.part, copy), agreement_ms,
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

Feasibility judge(const Arrangement& arrangement, double round_trip_ms) {
  const Timing timing(arrangement, round_trip_ms / 2);
  const std::size_t nodes = arrangement.problem().nodes.size();
  std::vector<Limit> limits = {
      slowest_module(timing),
      busiest_node(Limit::Kind::kNode, nodes, [&](NodeId node) { return arrangement.load(node); }),
      busiest_node(Limit::Kind::kMessages, nodes, [&](NodeId node) { return timing.messages_ms(node); }),
      limit_of(Limit::Kind::kLoop, critical_cycle(timing.vertices(), timing.hops()), timing),
      tightest_path(arrangement.problem(), timing)};
  std::erase_if(limits, [](const Limit& limit) { return limit.where.empty(); });
  std::ranges::stable_sort(limits, std::greater(), &Limit::share);
  return {.limits = std::move(limits), .pace = pace_of(timing).share};
}

double longest_round_trip_ms(const Arrangement& arrangement) {
  constexpr double kResolutionMs = 0.02;
  if (!judge(arrangement, 0).real_time()) return -1;
  double kept = 0;
  double missed = 4;
  for (; judge(arrangement, missed).real_time(); missed = std::min(2 * missed, kLongestRoundTripMs)) {
    kept = missed;
    if (kept == kLongestRoundTripMs) return kept;
  }
  while (missed - kept > kResolutionMs) {
    const double middle = (kept + missed) / 2;
    (judge(arrangement, middle).real_time() ? kept : missed) = middle;
  }
  return kept;
}

std::vector<NodeLoad> node_loads(const Arrangement& arrangement, const Plan& plan) {
  const Model& model = arrangement.problem().model;
  const std::vector<NodeSpec>& nodes = arrangement.problem().nodes;
  const unsigned copies = arrangement.problem().copies;
  std::vector<NodeLoad> loads(nodes.size(), {.bytes = model_bytes(model)});
  for (NodeId node = 0; node < nodes.size(); ++node) {
    loads[node].cores = arrangement.work(node);
    loads[node].sent_per_tick = arrangement.sent_per_tick(node);
    for (NodeId peer = 0; peer < nodes.size(); ++peer)
      loads[node].peers += arrangement.batch(node, peer) != 0 ? 1 : 0;
  }
  for (ModuleId module = 0; module < model.part_count(); ++module) {
    for (const NodeId node : std::span(plan.homes[module]).first(copies)) {
      loads[node].computes.push_back(module);
      loads[node].bytes += arrangement.problem().costs.modules[module].bytes;
    }
    if (copies == 1) loads[plan.homes[module][1]].stores.push_back(module);
  }
  return loads;
}

}  // namespace

Feasibility assess(const Model& model, const Wiring& wiring, const Costs& costs,
                   const std::vector<NodeSpec>& nodes, const Plan& plan, unsigned copies,
                   double round_trip_ms) {
  const std::vector<double> work = costs.work();
  const Arrangement arrangement = arrangement_of({model, wiring, nodes, work, costs, copies}, plan);
  Feasibility result = judge(arrangement, round_trip_ms);
  result.nodes = node_loads(arrangement, plan);
  result.cores = plan.work;
  result.longest_round_trip_ms = longest_round_trip_ms(arrangement);
  return result;
}

}  // namespace myelin
