// A run's synapses, with the weights that they have after some saved tick.
#pragma once

#include "fork/logged_weights.h"
#include "fork/recomputation.h"
#include "platform/posix/compute_pool.h"

namespace myelin {

// A projection's synapses before the first tick, in the order of SavedSynapses. The model has no parts.
void for_each_initial_synapse(Model model, std::uint32_t projection, const VisitSynapses& visit);
// Those of a projection that learns, in the same order, as the engine of a whole module has them now.
void for_each_sorted_synapse(const Engine& engine, const Projection& spec, std::uint32_t projection,
                             const VisitSynapses& visit);

class SavedSynapses {
 public:
  struct Listener {
    std::function<void(Tick from, Tick to)> recomputing = [](Tick, Tick) {};
    std::function<bool()> interrupted = [] { return false; };
  };

  // Of the projections into those modules. Throws RunError for a run with other numerics.
  SavedSynapses(RunFolder run, std::span<const ModuleId> modules, unsigned threads);

  // To the start of that tick, or to the end of those saved. Going forward costs only the ticks between.
  // Throws InputError for a tick that is not saved, and RunError.
  void go_to(std::optional<Tick> tick, const Listener& listener);
  // The same for the projections that do not learn.
  void go_to_without_learning(std::optional<Tick> tick);
  // Synapses that learn come by source, target and delay, however the run was split.
  void for_each(std::uint32_t projection, const VisitSynapses& visit);
  Parallel& parallel() { return pool_; }

 private:
  StreamReader record_to(std::optional<Tick> tick);

  const RunFolder run_;
  std::vector<ModuleId> learning_;  // parts
  posix::ComputePool pool_;
  std::optional<StreamReader> record_;
  std::optional<Recomputation> state_;
  LoggedWeights logged_;
  std::optional<Tick> tick_;  // that it is to go to when it is needed
};

}  // namespace myelin
