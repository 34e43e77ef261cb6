// The engine's arithmetic, written plainly: one neuron and one synapse at a time, the whole model at once,
// with a ring of input sums for every neuron and NEST's order within a tick. It shares only what the engine
// works out before the first tick: terms, tables and units.
#pragma once

#include <deque>
#include <map>

#include "engine/cells/cells.h"
#include "engine/delivery/input_channels.h"
#include "engine/engine.h"
#include "engine/random/poisson.h"

namespace myelin::engine {

struct Neuron {
  float v = 0;
  float excitation = 0;
  float inhibition = 0;
  float adaptation = 0;
  float alpha_excitation = 0;
  float alpha_inhibition = 0;
  int refractory = 0;
  float remainder = 0;  // of `v`, in a current-based cell
};

float power_of_two(float x);

// Says whether it fired.
bool advance_neuron(Neuron& neuron, const CellGroup& group, std::uint32_t slot, float current);

struct ReferenceSynapse {
  std::uint32_t slot;
  std::uint32_t weight;  // in the bundle's unit
  std::uint32_t delay;
};

std::vector<ReferenceSynapse> reference_synapses(const Bundle& bundle, std::uint32_t source);

class Reference {
 public:
  Reference(const Model& model, Tick first_tick);

  // Acts from the next step on.
  void sense(std::uint32_t sensor, const std::vector<float>& sample);
  // By module.
  std::vector<TickOutput> step();

 private:
  struct Module {
    Module(const Model& model, const Wiring& wiring, ModuleId id);
    SlotLayout layout;
    std::vector<CellGroup> groups;
    std::vector<Neuron> neurons;  // by slot
    std::deque<Bundle> bundles;
    InputChannels plan;
    std::map<Tick, std::map<std::pair<std::uint32_t, std::size_t>, std::uint64_t>>
        arriving;  // by slot, channel
  };

  void fire_sources(ModuleId id, std::uint32_t population, std::vector<NeuronId>& fired) const;
  float current_into(ModuleId id, const CellGroup& group, std::uint32_t slot) const;
  void take_in(ModuleId id, Tick lag);
  void send(const std::vector<TickOutput>& outputs);
  void read_out(std::vector<TickOutput>& outputs);

  const Model& model_;
  Tick tick_;
  std::deque<Module> modules_;
  std::vector<std::vector<float>> sensed_;
  std::vector<std::vector<double>> rates_;
};

}  // namespace myelin::engine
