// The rules of plasticity as docs/guide/learning.md states them: one synapse, step by step, in long double,
// with nothing put off, rounded or forgotten. It shares no code with the engine.
#pragma once

#include <set>

#include "model/model.h"

namespace myelin {

// What an intervention does to one synapse.
struct SynapseEdit {
  std::optional<bool> learning;
  std::optional<double> scale;
  std::optional<double> weight;
};

// All that one synapse has to do with. Ticks are the target's steps, and for spikes those of firing.
struct SynapseEvents {
  Tick delay = 1;
  std::multiset<Tick> pre;
  std::set<Tick> post;
  std::multiset<Tick> modulator;
  std::map<Tick, double> levels;  // from the tick in which a sensor's sample acts
  std::multimap<Tick, SynapseEdit> edits;
  double step = 1;  // ms
};

struct SynapseFate {
  double weight = 0;
  std::map<Tick, double> sent;  // by the tick in which it is taken in
};

// After the ticks from `first` up to `last`.
SynapseFate fate_of(const Plasticity& rule, double weight, const SynapseEvents& events, Tick first,
                    Tick last);

}  // namespace myelin
