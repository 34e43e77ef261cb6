// What an edited model has in common with its parent's. Modules, sensors and actuators are known by their
// names, and projections and stimuli by their groups and terms.
#pragma once

#include "engine/carried_state.h"

namespace myelin {

struct ModelEdit {
  Model model;  // with the parent's seed and parts, and with `carried` but for its states
  Kinship kinship;
  bool changes_nothing = false;
};

// Throws InputError if a module's state cannot be carried over.
ModelEdit compare_models(const Model& parent, Model edited, Tick at, Tick counted_from);

// Unless it has one already. `sensor` says when they act, and for which module, or that they are resets.
void declare_interventions(Model& model, Sensor sensor);

// Such as "projection 2 (eye.on to v1.exc)".
std::string describe_projection(const Model& model, std::uint32_t index);

}  // namespace myelin
