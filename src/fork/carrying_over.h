// Reads from a parent all that a fork with an edited model begins with.
#pragma once

#include "fork/model_edit.h"
#include "fork/node_disk.h"
#include "fork/saved_synapses.h"

namespace myelin {

// Samples for the last dormant ticks are still under way.
Tick first_tick_of_edited_fork(const Setup& parent, Tick at);

// Gives the edit's model its states, and the weights of the projections that have another rule. Returns the
// first entries of the fork's input log. `memory` is what the parent's engines may take at once. Throws
// InputError and RunError.
std::vector<entry::Seal> carry_over(const RunFolder& parent, ModelEdit& edit, unsigned threads, double memory,
                                    const SavedSynapses::Listener& listener);
// As inherit(), for a fork that has no past but those entries.
void begin_edited(const Setup& fork, const NodeDisks& disks, std::span<const entry::Seal> carried,
                  std::span<const entry::Seal> planned);

}  // namespace myelin
