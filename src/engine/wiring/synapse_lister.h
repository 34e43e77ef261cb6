// Lists synapses through the same tables and kernels that deliver their spikes.
#pragma once

#include "engine/delivery/synapse_kernels.h"
#include "engine/engine.h"
#include "model/members.h"

namespace myelin::engine {

class SynapseLister {
 public:
  // A source's synapses in the bundles' strips, subrow by subrow. They last until the next call.
  std::span<const Synapse> of(std::span<const Bundle> bundles, NeuronId source);

 private:
  void append(const Bundle& bundle, NeuronId source);

  std::vector<std::vector<Event>> queues_;  // empty between calls
  std::vector<Synapse> synapses_;
};

// Calls append(source, synapses) for each source, and visit() whenever they are many, and for the rest.
void visit_in_batches(NeuronRange sources, const std::function<void(std::span<const Synapse>)>& visit,
                      const std::function<void(NeuronId, std::vector<Synapse>&)>& append);

// Bundles count scattered targets with the cells between them, and users without.
void count_within(const Members& targets, std::span<Synapse> synapses);

}  // namespace myelin::engine
