#pragma once

#include "model/model.h"
#include "placement/costs.h"

namespace myelin {

// As remembered, or else by a trial, whose progress goes to standard error if it takes long. They are for
// nodes on which the speed probe gives `usual_speed`, or with 0 for this machine.
Costs model_costs(const Model& model, float usual_speed);

}  // namespace myelin
