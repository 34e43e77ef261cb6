#include "cli/planning.h"

#include <utility>

#include "cli/split_option.h"
#include "launch/model_costs.h"

namespace myelin {

Planning plan_model(Model& model, const ClusterFile& cluster, const MachineOptions& machines, bool paced) {
  const PlanOptions options = plan_options(machines, cluster.nodes);
  // Forks that differ only in their noise share one trial.
  std::vector<Reseeding> reseedings = std::exchange(model.reseedings, {});
  const Costs costs = model_costs(model, cluster.usual_speed);
  model.reseedings = std::move(reseedings);
  Splitting splitting = split_modules(model, costs, cluster.nodes, machines, options, paced);
  Plan plan = plan_placement(model, Wiring(model), splitting.costs, cluster.nodes, machines.copies, options);
  return {std::move(splitting), std::move(plan)};
}

}  // namespace myelin
