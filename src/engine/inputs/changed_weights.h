// The weights that interventions leave, for the engine and for those who read a run's synapses.
#pragma once

#include "engine/engine.h"
#include "model/projection_change.h"

namespace myelin::engine {

// Calls visit(index, weight) for those of the synapses that the change gives a weight. They are in order of
// source, and have all that join a pair or none.
void for_each_set_weight(const ProjectionChange& change, std::span<const Synapse> synapses,
                         const std::function<void(std::size_t, float)>& visit);

// Within what a model may hold, however often it is done.
double scaled(double value, double factor);

// Those of a projection that does not learn: the model's times a gain, until some are set.
struct ChangedWeights {
  // list() gives the synapses as the model has them. It is called when the first weight is set.
  void apply(const ProjectionChange& change, const std::function<std::vector<Synapse>()>& list);

  double gain = 1;  // 0 once they are listed
  std::optional<std::vector<Synapse>> listed;
};

}  // namespace myelin::engine
