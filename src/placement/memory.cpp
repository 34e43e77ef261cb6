#include "placement/memory.h"

namespace myelin {
namespace {

constexpr double kNeuronBytes = 8;
constexpr double kStoredSynapseBytes = 2;
constexpr double kLearntWeightBytes = 2;
constexpr double kDopamineBytes = 8;
constexpr double kSpikeListBytes = 24;

double synapse_bytes(const Projection& projection) {
  const double stored = projection.is_redrawn() ? 0 : kStoredSynapseBytes;
  if (!projection.learns()) return stored;
  const bool has_eligibility = projection.plasticity->rule == Plasticity::Rule::kDopamine;
  return stored + (has_eligibility ? kDopamineBytes : kLearntWeightBytes);
}

}  // namespace

double least_bytes(const Model& model, const Wiring& wiring, ModuleId module) {
  const NeuronRange neurons = model.part(module).neurons;
  double bytes = kNeuronBytes * neurons.size();
  for (const std::uint32_t index : wiring.modules[module].projections) {
    const Projection& projection = model.projections[index];
    bytes += synapse_bytes(projection) * projection.synapses() * clipped(projection.to, neurons).size() /
             projection.to.size();
  }
  return bytes;
}

double model_bytes(const Model& model) {
  auto bytes = static_cast<double>(model.projections.size() * sizeof(Projection));
  for (const ModuleSpec& module : model.modules) {
    for (const Population& population : module.populations) {
      for (const std::vector<Tick>& ticks : population.spike_ticks)
        bytes += kSpikeListBytes + static_cast<double>(ticks.size() * sizeof(Tick));
    }
  }
  return bytes;
}

std::vector<double> node_bytes(const Model& model, const Plan& plan, std::size_t nodes, unsigned copies) {
  std::vector<double> bytes(nodes, model_bytes(model));
  for (ModuleId module = 0; module < plan.bytes.size(); ++module) {
    for (const NodeId node : std::span(plan.homes[module]).first(copies)) bytes[node] += plan.bytes[module];
  }
  return bytes;
}

}  // namespace myelin
