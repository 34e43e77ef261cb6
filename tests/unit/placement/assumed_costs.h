// Costs for tests that must not depend on a clock.
#pragma once

#include <numeric>

#include "placement/costs.h"
#include "placement/memory.h"

namespace myelin {

// Steady, and in step with each module's neurons and links. A thread takes 16,384 neurons.
inline Costs assumed_costs(const Model& model) {
  const Wiring wiring(model);
  Costs costs{.phases = {{}}};
  for (ModuleId id = 0; id < model.part_count(); ++id) {
    const NeuronId neurons = model.part(id).neurons.size();
    const ModuleWiring& wired = wiring.modules[id];
    const double cores = 0.007 + 0.49e-6 * neurons +
                         0.00028 * static_cast<double>(wired.incoming.size() + wired.outgoing.size());
    costs.modules.push_back({.cores = cores,
                             .by_phase = {static_cast<float>(cores)},
                             .serial = neurons <= 16'384 ? 1.0 : 0.0,
                             .bytes = least_bytes(model, wiring, id)});
  }
  return costs;
}

// Cores by module, then by phase. The phases are equally long.
inline Costs costs_by_phase(const std::vector<std::vector<float>>& cores) {
  const double share = 1 / static_cast<double>(cores.front().size());
  Costs costs{.phases = std::vector<LoadPhase>(cores.front().size(), {0, share})};
  for (const std::vector<float>& by_phase : cores)
    costs.modules.push_back({std::reduce(by_phase.begin(), by_phase.end()) * share, by_phase});
  return costs;
}

}  // namespace myelin
