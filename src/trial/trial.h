// Measures what a model costs on this machine, without running it in full. A miniature shows how its neurons
// fire over time. Then its modules are built and timed at those rates.
#pragma once

#include <functional>

#include "model/wiring.h"
#include "placement/costs.h"

namespace myelin {

struct TrialOptions {
  unsigned threads = 1;
  double most_bytes = 2e9;         // of one module; a larger one is timed in miniature
  double most_work = 1e11;         // events and cell updates in timing all modules; beyond it, likewise
  double most_building = 4e9;      // in redrawn synapses; a brain with more is abridged
  Nanos most_time = 40 * kSecond;  // for the untimed ticks of all static modules, and of all plastic ones
  std::function<void(double)> tell = [](double) {};  // the share that is done, often
};

// Sensors get no samples.
Costs run_trial(const Model& model, const TrialOptions& options = {});

}  // namespace myelin
