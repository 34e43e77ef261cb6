#include "engine/readout.h"

#include "base/errors.h"
#include "engine/numerics.h"
#include "model/cells.h"

namespace myelin::engine {

Readout::Readout(const Model& model, const ModuleWiring& wiring, const SlotLayout& layout,
                 const std::vector<CellGroup>& groups, const FreshInput* fresh_input)
    : fresh_input_(fresh_input), rates_(wiring.actuator_values) {
  for (const std::uint32_t index : wiring.actuators) {
    const Actuator& actuator = model.actuators[index];
    const NeuronRange neurons = extent(actuator.from);
    MYELIN_CHECK(neurons.size() == actuator.from.size());
    filters_.push_back(
        {neurons, neurons.size() / actuator.channels, exp_slope(-1 / actuator.tau) / actuator.tau});
  }
  for (const std::uint32_t index : wiring.probes) {
    const Probe& probe = model.probes[index];
    const Group probed = clipped(probe.of, layout.own_neurons());
    for (const NeuronRange& neurons : probed.ranges) {
      const std::uint32_t first = layout.slot_of(neurons.first);
      sampled_.push_back(
          {&groups[layout.population_at(first)], {first, first + neurons.size()}, variable_of(probe)});
    }
  }
}

Readout::Variable Readout::variable_of(const Probe& probe) {
  if (probe.variable == "v") return Variable::kPotential;
  if (!is_conductance(probe.variable)) return Variable::kAdaptation;
  return probe.variable == "gsyn_inh" ? Variable::kInhibition : Variable::kExcitation;
}

void Readout::sample(const Sampled& sampled, const CellState& state, std::vector<float>& values) const {
  const bool inhibitory = sampled.variable == Variable::kInhibition;
  const bool alpha = spec_of(sampled.group->cell).synapse == SynapseKind::kAlpha;
  for (std::uint32_t slot = sampled.slots.first; slot < sampled.slots.last; ++slot) {
    if (sampled.variable == Variable::kPotential) {
      values.push_back(sampled.group->potential(state, slot));
    } else if (sampled.variable == Variable::kAdaptation) {
      values.push_back(state.adaptation()[slot]);
    } else {
      values.push_back(alpha ? state.alpha(inhibitory)[slot]
                             : state.input(inhibitory)[slot] + fresh_input_->sums(inhibitory)[slot]);
    }
  }
}

void Readout::read(const CellState& state, TickOutput& output) {
  output.actuators.clear();
  for (const Filter& filter : filters_) {
    auto spike = std::ranges::lower_bound(output.fired, filter.neurons.first);
    for (NeuronId end = filter.neurons.first + filter.width; end <= filter.neurons.last;
         end += filter.width) {
      std::uint32_t spikes = 0;
      for (; spike != output.fired.end() && *spike < end; ++spike) ++spikes;
      double& rate = rates_[output.actuators.size()];
      rate += filter.share * (spikes * 1000.0 / filter.width - rate);
      output.actuators.push_back(static_cast<float>(rate));
    }
  }
  output.probes.clear();
  for (const Sampled& sampled : sampled_) sample(sampled, state, output.probes);
}

}  // namespace myelin::engine
