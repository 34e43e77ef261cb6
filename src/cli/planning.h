// From a model and its nodes to a placement: the same for `run` and for `check`.
#pragma once

#include "cli/launch_options.h"
#include "splitting/splitting.h"

namespace myelin {

struct Planning {
  Splitting splitting;  // with the costs of the parts on these nodes
  Plan plan;
  double shared_cores = 0;  // of this machine, if the nodes are local
  std::string shortage;     // of memory, for which the run cannot start; empty if there is none
};

// The same for local nodes, from the sizes alone: a model that cannot possibly fit needs no trial.
std::string certain_shortage(const Model& model, const MachineOptions& machines);

// Of a model of whole modules, on the cluster's usual node. The model is left as it was.
Costs measure_model(Model& model, const ClusterFile& cluster);

// Gives that model its parts, and places them. Throws InputError.
Planning plan_model(Model& model, const Costs& costs, const ClusterFile& cluster,
                    const MachineOptions& machines, bool paced);

}  // namespace myelin
