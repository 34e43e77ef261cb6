// Makes the interventions that Connection::intervene takes. These throw InputError.
#pragma once

#include "model/intervention.h"

namespace myelin {

// "module", "module.population" or "module.population[first:last]", as in a model file.
Group group_named(const Model& model, const std::string& name);

// A time in ticks, which may have a fraction, in the steps of a module that has so many in a tick.
Step step_at(double time, std::uint32_t steps);

// For a lesion from `tick` to `until`, which both act a module's delay later.
Intervention lesion(Group group, Tick tick, std::optional<Tick> until = {});

// Freezes, scales or sets a projection. It is an intervention of the targets' module.
Intervention set_projection(const Model& model, ProjectionChange change);

// A reset of the whole model.
inline Intervention reset(Reset terms = {{Reset::kWeights}}) {
  return {.kind = Intervention::Kind::kReset, .reset = std::move(terms)};
}

}  // namespace myelin
