#include "placement/memory.h"

#include "engine/wiring/shuffle.h"
#include "model/equations/synapse_system.h"
#include "protocol/large_samples.h"

namespace myelin {
namespace {

constexpr double kNeuronBytes = 8;
constexpr double kStoredSynapseBytes = 2;
constexpr double kSpikeListBytes = 24;
constexpr double kStimulusBytes = sizeof(Stimulus) + 32;  // with its group's ranges
// A node that takes in or passes on a setup has it decoded, packed, framed as a file and in a message.
constexpr double kCopiesOfSetup = 4;

// Of a plastic projection. A test holds the first two to the engine's.
constexpr double kWeightBytes = 4;
constexpr double kEligibilityBytes = 8;
constexpr double kSourceBytes = 16;
constexpr double kResourceBytes = 24;                // of a source, under tsodyks
constexpr double kDrawnBytes = kResourceBytes + 12;  // of a synapse with its own parameters
constexpr double kPairedTargetBytes = 48;
constexpr double kDopamineChannelBytes = 24 * 512;

// What it remembers of its neurons, which can be far more than its synapses.
double history_bytes(const Projection& projection, double targets, std::uint32_t steps) {
  const Plasticity& plasticity = projection.plasticity.value();
  double of_source = kSourceBytes;
  double of_targets = plasticity.pairs_spikes() ? kPairedTargetBytes * targets : 0;
  if (plasticity.rule == Plasticity::Rule::kTsodyks) of_source += kResourceBytes;
  // A bit for each step of the kernel.
  if (plasticity.rule == Plasticity::Rule::kTeacher)
    of_source += (plasticity.onset + 16 * (plasticity.peak - plasticity.onset)) * steps / 8;
  if (plasticity.rule == Plasticity::Rule::kDopamine)
    of_targets +=
        kDopamineChannelBytes * plasticity.modulator.value().channels * targets / projection.to.size();
  return of_source * projection.from.size() + of_targets;
}

// Under a rule of the model's own. The targets' spikes that wait for their synapses are not known here.
double own_rule_bytes(const Projection& projection, double synapses, double targets, std::uint32_t steps) {
  const Plasticity& rule = projection.plasticity.value();
  const std::vector<equations::Side> sides =
      sides_of(*rule.own, rule.parameters, projection.min_delay == projection.max_delay);
  const auto values = [&](equations::Side side) {
    return static_cast<double>(std::ranges::count(sides, side));
  };
  // A channel has its levels of half a second, in a ring of up to twice that.
  const double levels = rule.modulator ? 1024.0 * std::min(steps, 8U) * rule.modulator->channels : 0;
  return sizeof(double) * (values(equations::Side::kSynapse) * synapses +
                           (1 + values(equations::Side::kSource)) * projection.from.size() +
                           (1 + values(equations::Side::kTarget) + levels / projection.to.size()) * targets);
}

double least_bytes(const Projection& projection, double targets, std::uint32_t steps) {
  const double synapses = projection.synapses() * targets / projection.to.size();
  const bool is_redrawn =
      (projection.is_redrawn() || engine::Shuffle::suits(projection) || projection.convolution) &&
      !projection.plasticity;
  const double stored = is_redrawn ? 0 : kStoredSynapseBytes * synapses;
  if (!projection.plasticity || synapses == 0) return stored;
  if (projection.plasticity->own) return stored + own_rule_bytes(projection, synapses, targets, steps);
  const bool has_eligibility = projection.plasticity->rule == Plasticity::Rule::kDopamine;
  const double drawn = projection.plasticity->drawn.empty() ? 0 : kDrawnBytes;
  return stored + (kWeightBytes + drawn + (has_eligibility ? kEligibilityBytes : 0)) * synapses +
         history_bytes(projection, targets, steps);
}

}  // namespace

double least_bytes(const Model& model, const Wiring& wiring, ModuleId module) {
  const NeuronRange neurons = model.part(module).neurons;
  const std::uint32_t steps = model.module_of(module).steps;
  double bytes = kNeuronBytes * neurons.size();
  for (const std::uint32_t index : wiring.modules[module].projections) {
    const Projection& projection = model.projections[index];
    const double targets = clipped(projection.to, neurons).size();
    bytes += least_bytes(projection, targets, steps);
    // A reset may want the first weights back.
    if (model.takes_resets() && projection.learns())
      bytes += kWeightBytes * projection.synapses() * targets / projection.to.size();
  }
  return bytes;
}

double planned_bytes(const Model& model, const Wiring& wiring, const Plan& plan, ModuleId module) {
  return plan.bytes.empty() ? least_bytes(model, wiring, module) : plan.bytes[module];
}

double model_bytes(const Model& model) {
  // In a table, a projection takes less than the link that it makes.
  constexpr std::size_t kLinkBytes = 256;
  const bool in_table = model.projections.table || model.projections.should_pack();
  auto once = static_cast<double>(model.projections.size() * (in_table ? kLinkBytes : sizeof(Projection)));
  double arrays = kStimulusBytes * static_cast<double>(model.stimuli.size());
  for (const ModuleSpec& module : model.modules) {
    for (const Population& population : module.populations) {
      once += kSpikeListBytes * static_cast<double>(population.spike_ticks.size());
      for (const std::vector<Tick>& ticks : population.spike_ticks)
        arrays += static_cast<double>(ticks.size() * sizeof(Tick));
      for (const auto& [name, values] : population.listed)
        arrays += static_cast<double>(values.size() * sizeof(double));
    }
  }
  return once + kCopiesOfSetup * arrays;
}

double member_bytes(const Model& model) {
  constexpr double kChunkBytes = 32 << 20;
  constexpr double kShares = 13;
  constexpr double kKeptTicks = 512;
  double bytes_in_tick = 0;
  for (const Sensor& sensor : model.sensors) {
    const std::size_t bytes = sensor.takes_interventions() ? 0 : sensor.channels * sizeof(float);
    if (bytes > kLargeSampleBytes) bytes_in_tick += static_cast<double>(bytes);
  }
  if (bytes_in_tick == 0) return 0;
  return kChunkBytes + kShares * std::min<double>(kKeptTicks * bytes_in_tick, kLeastSampleShare);
}

std::vector<double> node_bytes(const Model& model, const Costs& costs, const Plan& plan, std::size_t nodes,
                               unsigned copies) {
  std::vector<double> bytes(nodes, model_bytes(model));
  for (const NodeId member : plan.members) bytes[member] += member_bytes(model);
  for (ModuleId module = 0; module < plan.bytes.size(); ++module) {
    for (const NodeId node : std::span(plan.homes[module]).first(copies)) bytes[node] += plan.bytes[module];
    if (copies == 1) bytes[plan.homes[module][1]] += costs.modules[module].tail_bytes;
  }
  return bytes;
}

}  // namespace myelin
