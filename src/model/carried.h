// What a fork with an edited model has of its parent. It is part of the model, so the fork's spikes still
// follow from that, the seed and the input log alone.
#pragma once

#include <string>

#include "model/synapse_list.h"

namespace myelin {

// The first states of a module's parts. They are stored and sent as a list is, as the rows of one source.
struct CarriedState {
  SynapseList list;
  std::uint32_t rows_apart = 0;  // as in Projection
  MYELIN_FIELDS(list, rows_apart)
};

struct Carried {
  // The run's first tick is the start of a chunk. Its modules are *dormant* from there until this one: they
  // ignore their input, fire nothing, and keep their state.
  Tick tick = 0;
  Tick counted_from = 0;  // the first tick of the first ancestor, from which users count a run's length
  // Random numbers are keyed by index. These have, by index, the one that each had when it was new.
  std::vector<std::uint32_t> module_draws;
  std::vector<std::uint32_t> projection_draws;
  std::vector<std::uint32_t> stimulus_draws;
  std::vector<Digest> wirings;       // by projection, as it was declared: it may list learnt weights instead
  std::vector<CarriedState> states;  // by module, and empty for a new one
  std::vector<std::string> afresh;   // for users
  MYELIN_FIELDS(tick, counted_from, module_draws, projection_draws, stimulus_draws, wirings, states, afresh)
};

}  // namespace myelin
