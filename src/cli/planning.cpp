#include "cli/planning.h"

#include "cli/split_option.h"
#include "launch/model_costs.h"

namespace myelin {

Planning plan_model(Model& model, const ClusterFile& cluster, const MachineOptions& machines, bool paced) {
  const PlanOptions options = plan_options(machines, cluster.nodes);
  Splitting splitting =
      split_modules(model, model_costs(model, cluster.usual_speed), cluster.nodes, machines, options, paced);
  Plan plan = plan_placement(model, Wiring(model), splitting.costs, cluster.nodes, machines.copies, options);
  return {std::move(splitting), std::move(plan)};
}

}  // namespace myelin
