#include "cli/cluster_share.h"

#include <fmt/chrono.h>
#include <pwd.h>
#include <unistd.h>

#include <numeric>
#include <set>

#include "base/errors.h"
#include "client/cluster/key_file.h"

namespace myelin {
namespace {

std::string user_name() {
  const passwd* user = ::getpwuid(::getuid());  // NOLINT(concurrency-mt-unsafe): nothing else calls it
  return user != nullptr ? user->pw_name : fmt::format("user {}", ::getuid());
}

Demand as_asked(Demand demand, const ClusterFile& cluster, const Model& model,
                const MachineOptions& machines) {
  std::set<std::string_view> pins;
  for (const ModuleSpec& module : model.modules) pins.insert(module.nodes.begin(), module.nodes.end());
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    if (pins.contains(cluster.nodes[node].name)) demand.pinned.push_back(node);
  }
  if (machines.nodes && *machines.nodes < demand.pinned.size()) {
    throw InputError(fmt::format("--nodes is {}, but the model's modules are pinned to {}", *machines.nodes,
                                 demand.pinned.size()));
  }
  demand.nodes = machines.nodes;
  if (machines.fill == Fill::kEven) demand.computing = cluster.nodes.size();
  if (machines.compute_nodes)
    demand.computing = std::min<std::size_t>(*machines.compute_nodes, cluster.nodes.size());
  return demand;
}

bool has_grown(const ClusterFile& cluster) {
  try {
    return std::ranges::any_of(read_cluster_file(cluster.file).nodes, [&](const NodeSpec& node) {
      return std::ranges::count(cluster.nodes, node.name, &NodeSpec::name) == 0;
    });
  } catch (const InputError&) {
    return false;  // the command goes on with what it has read
  }
}

// Gives the others.
std::vector<NodeSpec> keep_only(const std::vector<NodeId>& chosen, ClusterFile& cluster) {
  std::vector<NodeSpec> others;
  for (NodeId node = 0; NodeSpec & spec : std::exchange(cluster.nodes, {}))
    (std::ranges::binary_search(chosen, node++) ? cluster.nodes : others).push_back(std::move(spec));
  cluster.launches.clear();
  return others;
}

}  // namespace

RunLabel label_for(const LaunchOptions& options) {
  return {options.name, options.machines.cluster.empty() ? "" : user_name(),
          fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr))),
          options.model_name.empty() ? "an earlier run's model" : options.model_name};
}

void check_node_count(const ClusterFile& cluster, const MachineOptions& machines) {
  if (machines.nodes <= cluster.nodes.size()) return;
  throw InputError(fmt::format("--nodes is {}, but {} lists only {}", *machines.nodes,
                               machines.cluster.string(), cluster.nodes.size()));
}

ClusterShare::ClusterShare(const ClusterFile& cluster, const Setup& setup, const ClusterShare* earlier)
    : queue_(cluster.nodes, read_key(cluster.key_file), setup.id, setup.label) {
  std::vector<NodeId> all(cluster.nodes.size());
  std::iota(all.begin(), all.end(), 0);
  queue_.enter(std::move(all), earlier != nullptr ? &earlier->queue_ : nullptr);
}

std::vector<NodeSpec> ClusterShare::answering(const ClusterFile& cluster,
                                              const LaunchOptions& options) const {
  std::vector<NodeSpec> nodes;
  for (NodeId number = 0; const NodeState state : queue_.states()) {
    const NodeSpec& node = cluster.nodes[number++];
    if ((state == NodeState::kFree || state == NodeState::kTaken) &&
        std::ranges::count(options.without, node.name) == 0)
      nodes.push_back(node);
  }
  return nodes;
}

Allotment ClusterShare::take(ClusterFile& cluster, const Model& model, const Costs& costs,
                             const LaunchOptions& options) {
  const MachineOptions& machines = options.machines;
  Demand demand = as_asked(demand_of(costs, machines.copies), cluster, model, machines);
  const bool takes_all = cluster.exclusive && !machines.nodes;
  std::uint32_t nodes_known = cluster.nodes.size();
  const auto choose = [&](std::vector<NodeState> states) {
    if (options.wait && queue_.nodes_known() > nodes_known) {
      nodes_known = queue_.nodes_known();
      if (has_grown(cluster)) throw Outgrown();
    }
    for (const NodeId node : demand.pinned) {
      if (states[node] == NodeState::kOutOfService)
        throw RunError(fmt::format("a module is pinned to {}, which is drained", cluster.nodes[node].name));
    }
    for (NodeId node = 0; node < states.size(); ++node) {
      if (std::ranges::count(options.without, cluster.nodes[node].name) > 0)
        states[node] = NodeState::kOutOfService;
    }
    const std::size_t in_service = states.size() - std::ranges::count(states, NodeState::kOutOfService);
    if (options.without.empty() && in_service < machines.nodes.value_or(3)) {
      throw RunError(fmt::format("the run needs {} nodes, and all but {} are drained",
                                 machines.nodes.value_or(3), in_service));
    }
    if (takes_all) demand.nodes = in_service;
    return choose_among(cluster.nodes, states, demand);
  };
  const NodeChoice choice = queue_.take(choose, options.wait);
  // The survey is from before the wait, and busy nodes answer one with what they measured earlier still.
  for (NodeId node = 0; const NodeState state : queue_.states()) {
    if (options.wait && state == NodeState::kSilent) cluster.nodes[node].conditions = {};
    ++node;
  }
  return {takes_all ? 0 : static_cast<std::uint32_t>(choice.wanted), keep_only(choice.nodes, cluster)};
}

void keep_best_nodes(ClusterFile& cluster, const Model& model, const Costs& costs,
                     const MachineOptions& machines) {
  check_node_count(cluster, machines);
  if (cluster.exclusive && !machines.nodes) return;
  const Demand demand = as_asked(demand_of(costs, machines.copies), cluster, model, machines);
  std::vector<NodeState> states;
  states.reserve(cluster.nodes.size());
  for (const NodeSpec& node : cluster.nodes)
    states.push_back(node.conditions.measured() ? NodeState::kFree : NodeState::kSilent);
  keep_only(choose_among(cluster.nodes, states, demand).nodes, cluster);
}

}  // namespace myelin
