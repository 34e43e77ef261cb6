// The rules of plasticity as docs/learning.md states them: one synapse, tick by tick, in double precision,
// with nothing put off, rounded or forgotten. It shares no code with the engine.
#pragma once

#include <set>

#include "model/model.h"

namespace myelin {

// All that one synapse has to do with. Ticks are those of firing.
struct SynapseEvents {
  Tick delay = 1;
  std::set<Tick> pre;
  std::set<Tick> post;
  std::multiset<Tick> modulator;
  std::map<Tick, double> levels;  // from the tick in which a sensor's sample acts
};

struct SynapseFate {
  double weight = 0;
  std::map<Tick, double> sent;  // by the tick in which it is taken in
};

// After the ticks from `first` up to `last`.
SynapseFate fate_of(const Plasticity& rule, double weight, const SynapseEvents& events, Tick first,
                    Tick last);

}  // namespace myelin
