// How a module's work lies along its neurons, and so where to cut it.
#pragma once

#include "model/model.h"

namespace myelin {

// Only its proportions count: the whole module's cost is measured.
class LoadProfile {
 public:
  // `events` has each projection's synaptic events in a second.
  LoadProfile(const Model& model, ModuleId module, std::span<const float> events);

  // Into that many parts, or as many as it can have, so that the heaviest is as light as can be.
  std::vector<NeuronRange> cut(std::size_t parts) const;
  // One that cuts only where no short loop crosses, as between the layers of a feed-forward circuit.
  LoadProfile without_loops() const;
  // Of the module's work, for one of those parts. A strip of targets is summed whole by every part that holds
  // some of it, and a spike is looked up by every part that it may reach, so shares may add up to more
  // than 1.
  double share(NeuronRange part) const { return share_of(edges_, part); }
  double memory_share(NeuronRange part) const { return share_of(stored_, part); }

 private:
  struct Edge {
    NeuronId neuron = 0;
    double begun = 0;  // the work that a part which ends here has a hand in, if it began at the start
    double ended = 0;  // and the work that a part which begins here has none in
    // The least delays of the projections that cross it, from the neurons before and from those after.
    Tick onward = kMaxDelay;
    Tick back = kMaxDelay;
  };

  static void add_up(std::vector<Edge>& edges);
  double share_of(const std::vector<Edge>& edges, NeuronRange part) const;
  void add_divisible(NeuronRange neurons, double work);
  void add_strip(NeuronRange targets, double work);
  void add_crossings(const Projection& inner, Tick delay);
  std::size_t edge_from(NeuronId neuron) const;
  std::vector<NeuronRange> cut_within(double most, std::size_t parts) const;

  std::vector<Edge> edges_;   // where it may be cut, with both ends
  std::vector<Edge> stored_;  // the same without the looking up of spikes, which takes no memory
};

}  // namespace myelin
