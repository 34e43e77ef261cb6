// How fast a model's neurons fire over time, as its miniature shows.
#pragma once

#include <chrono>

#include "base/parallel.h"
#include "trial/segments.h"

namespace myelin::trial {

// Some ticks of the trial.
struct Stretch {
  Tick first = 0;            // in a run
  Tick middle = 0;           // likewise
  double share = 0;          // of all of a run's ticks, that it stands for
  std::vector<float> rates;  // by segment: the spikes of a neuron in a tick
};

struct Firing {
  std::vector<Stretch> stretches;
  std::vector<float> mean;  // rates, over a whole run
};

// The same on every machine, unless it takes `longest` and makes do with what it has seen. `tell` gets the
// share that is done.
Firing observe_firing(const Model& model, const Segments& segments, Parallel& parallel,
                      const std::function<void(double)>& tell,
                      std::chrono::seconds longest = std::chrono::seconds(20));

// In a tick.
double spikes_of(const Segments& segments, const std::vector<float>& rates, ModuleId module,
                 std::span<const NeuronRange> ranges);
double events_of(const Segments& segments, const std::vector<float>& rates, const Projection& projection);

}  // namespace myelin::trial
