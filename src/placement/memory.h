// The memory of a model, apart from what a trial measures.
#pragma once

#include "model/wiring.h"
#include "placement/costs.h"
#include "protocol/plan.h"

namespace myelin {

// The engine needs at least this for one computing copy: the neurons' state, and stored and plastic synapses.
double least_bytes(const Model& model, const Wiring& wiring, ModuleId module);

// Of one computing copy: what the plan says, if it does.
double planned_bytes(const Model& model, const Wiring& wiring, const Plan& plan, ModuleId module);

// The most that the model, less its synapse lists, takes on every node, whether that computes or not.
double model_bytes(const Model& model);

// What a member of the input log needs for the large samples that the model's sensors may get.
double member_bytes(const Model& model);

// By node: the model, a seat at the input log, the copies that it computes, and the tails of those that it
// only stores.
std::vector<double> node_bytes(const Model& model, const Costs& costs, const Plan& plan, std::size_t nodes,
                               unsigned copies);

}  // namespace myelin
