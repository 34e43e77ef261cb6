#include "control/reports/relay_tree.h"

#include <numeric>

#include "placement/delays.h"

namespace myelin {
namespace {

// Two mirror nodes go where the later one was. A relay can pair their reports only if it gets both.
std::vector<NodeId> with_mirrors_together(const Setup& setup, const std::vector<NodeId>& order) {
  std::vector<NodeId> mirrors(setup.nodes.size(), kNoNode);
  for (const Homes& homes : setup.plan.homes) {
    mirrors[homes[0]] = homes[1];
    mirrors[homes[1]] = homes[0];
  }
  for (const NodeId member : setup.plan.members) mirrors[member] = kNoNode;
  std::vector<bool> waits(mirrors.size());
  std::vector<NodeId> together;
  for (const NodeId node : order) {
    const NodeId mirror = mirrors[node];
    if (mirror == kNoNode || mirrors[mirror] != node) {
      together.push_back(node);
    } else if (waits[mirror]) {
      together.insert(together.end(), {mirror, node});
    } else {
      waits[node] = true;
    }
  }
  return together;
}

}  // namespace

RelayTree::RelayTree(const Setup& setup) : parents_(setup.nodes.size(), kNoNode) {
  std::vector<double> load(setup.nodes.size());
  for (ModuleId module = 0; module < setup.plan.homes.size(); ++module) {
    for (const NodeId node : std::span(setup.plan.homes[module]).first(setup.options.copies))
      load[node] += setup.plan.work[module] / setup.nodes[node].threads;
  }
  std::vector<NodeId> order(setup.own_nodes());
  std::iota(order.begin(), order.end(), 0);
  for (const NodeId member : setup.plan.members) std::erase(order, member);
  // A machine is often idle because the survey found it poor.
  const double usual_ms = usual_conditions(setup.nodes).value_or(Conditions{}).round_trip_ms;
  const std::vector<double> extra_ms = extra_delays(setup.nodes);
  std::ranges::stable_sort(order, {}, [&](NodeId node) {
    return std::tuple(extra_ms[node] > usual_ms / 2, load[node], extra_ms[node]);
  });
  order = with_mirrors_together(setup, order);
  const std::size_t fan_out = setup.options.fan_out;
  for (std::size_t place = fan_out; place < order.size(); ++place)
    parents_[order[place]] = order[place / fan_out - 1];
}

NodeId RelayTree::relay_of(NodeId node, const std::function<bool(NodeId)>& usable) const {
  NodeId relay = parents_[node];
  while (relay != kNoNode && !usable(relay)) relay = parents_[relay];
  return relay;
}

int RelayTree::depth(NodeId node) const {
  int above = 0;
  while ((node = parents_[node]) != kNoNode) ++above;
  return above;
}

}  // namespace myelin
