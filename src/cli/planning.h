// From a model and its nodes to a placement: the same for `run` and for `check`.
#pragma once

#include "cli/launch_options.h"
#include "splitting/splitting.h"

namespace myelin {

struct Planning {
  Splitting splitting;  // with the costs of the parts on these nodes
  Plan plan;
};

// Measures a model of whole modules, gives it its parts, and places them. Throws InputError.
Planning plan_model(Model& model, const ClusterFile& cluster, const MachineOptions& machines, bool paced);

}  // namespace myelin
