// The weights of projections that do not learn. They follow from the model and the logged interventions, so
// no tick is computed again.
#pragma once

#include "engine/inputs/changed_weights.h"
#include "fork/logged_samples.h"

namespace myelin {

using VisitSynapses = std::function<void(std::span<const Synapse>)>;

class LoggedWeights {
 public:
  // Of the projections into those modules. `run` must outlive this.
  LoggedWeights(const Setup& run, std::span<const ModuleId> modules);

  bool may_change(const Projection& projection) const;
  // To the start of a tick that `record` has saved. Throws RunError.
  void go_to(const StreamReader& record, Tick tick);
  void for_each(std::uint32_t projection, const VisitSynapses& visit) const;

 private:
  void take(Track::Values sample);

  const Setup& run_;
  std::vector<std::uint32_t> sensors_;  // that take those modules' interventions
  std::optional<LoggedSamples> samples_;
  std::optional<Tick> tick_;
  std::map<std::uint32_t, engine::ChangedWeights> changed_;
};

}  // namespace myelin
