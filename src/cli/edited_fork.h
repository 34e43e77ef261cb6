// `fork --model`, and the forks that need an edit to take their interventions.
#pragma once

#include "cli/launch.h"
#include "fork/model_edit.h"

namespace myelin {

// For a fork or replay of a run that carries states, which fit only its parts and links. Throws InputError.
void keep_shape_of_states(const Model& source, const Model& model, MachineOptions& machines);

// As launch(). `options.ticks` counts from where the parent's do.
bool launch_edited(const RunFolder& parent, ModelEdit edit, std::string_view model_text,
                   LaunchOptions options, const ForkOrigin& origin, std::span<const entry::Seal> planned);

}  // namespace myelin
