#pragma once

#include "engine/buffer.h"
#include "engine/random.h"

namespace myelin::engine {

// A module's spike sources. They have no state: what they fire depends on the tick alone.
class Sources {
 public:
  Sources(const Model& model, const Part& part);

  // Ascending. Valid until the next call.
  std::span<const NeuronId> fire(Tick tick);

 private:
  struct Window {
    Tick start;
    Tick stop;
  };
  struct Source {
    NeuronRange neurons;
    // SpikeSourcePoisson.
    Key key;
    Buffer<std::int32_t> limits;
    std::vector<Window> windows;  // one for all neurons, or one for each
    // SpikeSourceArray, in order.
    std::vector<std::pair<Tick, NeuronId>> spikes;
  };

  static Source poisson_source(const Model& model, ModuleId module, std::uint32_t population);
  static NeuronId* fire_poisson(const Source& source, Tick tick, NeuronId* fired);

  NeuronRange own_;
  std::vector<Source> sources_;
  Buffer<NeuronId> fired_;
};

}  // namespace myelin::engine
