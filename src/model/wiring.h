// What each module needs from, and owes to, the rest of the model. Here each part counts as a module.
#pragma once

#include <set>

#include "model/parts.h"

namespace myelin {

using LinkId = std::uint32_t;

// An ordered pair of different modules with a projection, or a modulator's spikes, between them.
struct Link {
  ModuleId source = 0;
  ModuleId target = 0;
  Tick lookahead = 0;  // the least delay, rounded down to ticks
  // The target needs the spikes of tick k to compute tick k + reach. That is the lookahead, plus one
  // where the target has one step in a tick, and the cells behind the shortest delays respond in the next.
  Tick reach = 0;
  std::vector<NeuronRange> senders;  // ascending and disjoint: only these neurons' spikes cross the link
  Tick reach_back = 0;               // of the link the other way, if there is one
  std::uint32_t source_steps = 1;    // in a tick
};

// Each list is in declared order, links by source and then target.
struct ModuleWiring {
  std::vector<LinkId> incoming;
  std::vector<LinkId> outgoing;
  std::vector<LinkId> tracts;              // those that leave the whole module
  std::vector<std::uint32_t> projections;  // those that end anywhere in the whole module, its own included
  std::vector<std::uint32_t> sensors;
  std::vector<std::uint32_t> actuators;
  std::vector<std::uint32_t> probes;
  std::uint32_t actuator_values = 0;  // in each tick
  std::uint32_t probe_values = 0;     // likewise, with all of each probe's rows
};

struct Wiring {
  explicit Wiring(const Model& model);
  // The links between whole modules, as users know them.
  const std::vector<Link>& tracts() const { return has_parts ? tracts_of_parts : links; }

  std::vector<Link> links;
  std::vector<Link> tracts_of_parts;
  bool has_parts = false;
  std::vector<ModuleWiring> modules;
  std::vector<std::set<ModuleId>> sensor_targets;  // by sensor: the modules that take its samples
};

// The same neurons, in ranges that ascend and do not touch.
std::vector<NeuronRange> united(std::vector<NeuronRange> ranges);

// Those of a module's neurons whose probes show input in the very step when it is taken in: the conductances
// of exponential synapses.
std::vector<NeuronRange> probed_at_once(const Model& model, ModuleId module);

// Whether input moves some of these cells, or shows in their probes, in the step when it is taken in.
bool feels_input_at_once(const Model& model, const Group& targets);

// The reach of a projection into some of its targets.
Tick reach_of(const Model& model, const Projection& projection, const Group& targets);

// The population that holds a neuron.
const Population& population_of(const ModuleSpec& module, NeuronId neuron);

}  // namespace myelin
