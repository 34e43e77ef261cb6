#include "cli/planning.h"

#include <fmt/format.h>

#include <numeric>
#include <utility>

#include "base/members.h"
#include "cli/split_option.h"
#include "launch/model_costs.h"
#include "launch/this_machine.h"
#include "placement/memory.h"

namespace myelin {
namespace {

std::string local_shortage(const Model& model, double bytes_of_copy, const MachineOptions& machines) {
  const double needed = machines.local_nodes() * model_bytes(model) + kMembers * member_bytes(model) +
                        machines.copies * bytes_of_copy;
  if (needed <= memory_limit()) return "";
  return fmt::format(
      "the model needs about {:.1f} GB of memory, and this machine has {:.1f} GB: use {}--cluster",
      needed / 1e9, memory_limit() / 1e9, machines.copies == 2 ? "--copies 1 or " : "");
}

std::string cluster_shortage(const Model& model, const Splitting& splitting,
                             const std::vector<NodeSpec>& nodes, unsigned copies) {
  const std::vector<double> bytes = node_bytes(model, splitting.costs, splitting.plan, nodes.size(), copies);
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (nodes[node].memory == 0 || bytes[node] <= nodes[node].memory) continue;
    if (model_bytes(model) > nodes[node].memory) {
      return fmt::format(
          "every node needs about {:.1f} GB of memory for the model's arrays and stimuli, and {} has {:.1f} "
          "GB: use a cluster file without it",
          model_bytes(model) / 1e9, nodes[node].name, nodes[node].memory / 1e9);
    }
    if (std::ranges::count(splitting.plan.members, node) > 0 &&
        bytes[node] - member_bytes(model) <= nodes[node].memory) {
      return fmt::format(
          "node {} would need about {:.2f} GB of memory, {:.2f} of them for large samples as a member of the "
          "input log, "
          "and has {:.2f} GB: use more or larger nodes",
          nodes[node].name, bytes[node] / 1e9, member_bytes(model) / 1e9, nodes[node].memory / 1e9);
    }
    return fmt::format(
        "node {} would need about {:.1f} GB of memory, and has {:.1f} GB: use more nodes, or --split",
        nodes[node].name, bytes[node] / 1e9, nodes[node].memory / 1e9);
  }
  return "";
}

}  // namespace

std::string certain_shortage(const Model& model, const MachineOptions& machines) {
  if (!machines.cluster.empty()) return "";
  const Wiring wiring(model);
  double bytes = 0;
  for (ModuleId module = 0; module < model.part_count(); ++module)
    bytes += least_bytes(model, wiring, module);
  return local_shortage(model, bytes, machines);
}

Costs measure_model(Model& model, const ClusterFile& cluster) {
  // Forks that differ only in their noise share one trial.
  std::vector<Reseeding> reseedings = std::exchange(model.reseedings, {});
  std::optional<Carried> carried = std::exchange(model.carried, {});
  Costs costs = model_costs(model, cluster.usual_speed);
  model.carried = std::move(carried);
  model.reseedings = std::move(reseedings);
  return costs;
}

Planning plan_model(Model& model, const Costs& costs, const ClusterFile& cluster,
                    const MachineOptions& machines, bool paced) {
  const PlanOptions options = plan_options(machines, cluster.nodes);
  const bool local = machines.cluster.empty();
  const double shared_cores = local ? usable_cores() : 0.0;
  Splitting splitting =
      split_modules(model, costs, {cluster.nodes, machines.copies, options, paced, shared_cores}, machines);
  Plan plan = splitting.plan;
  std::string shortage =
      local ? local_shortage(model, std::reduce(plan.bytes.begin(), plan.bytes.end()), machines)
            : cluster_shortage(model, splitting, cluster.nodes, machines.copies);
  return {std::move(splitting), std::move(plan), shared_cores, std::move(shortage)};
}

}  // namespace myelin
