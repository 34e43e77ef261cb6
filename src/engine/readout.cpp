#include "engine/readout.h"

#include "base/errors.h"
#include "engine/numerics.h"
#include "engine/own/own_cells.h"
#include "model/cells.h"

namespace myelin::engine {

Readout::Readout(const Model& model, const ModuleWiring& wiring, const SlotLayout& layout,
                 const std::vector<CellGroup>& groups, const FreshInput* fresh_input)
    : steps_(layout.module().steps), fresh_input_(fresh_input), rates_(wiring.actuator_values) {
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
    const std::size_t row_size = probed.size();
    for (std::size_t first_value = probe_values_; const NeuronRange& neurons : probed.ranges) {
      const std::uint32_t first = layout.slot_of(neurons.first);
      const CellGroup& group = groups[layout.population_at(first)];
      sampled_.push_back({&group,
                          {first, first + neurons.size()},
                          variable_of(probe),
                          first_value,
                          row_size,
                          probe.interval(steps_),
                          group.own ? group.own->index_of(probe.variable) : 0});
      first_value += neurons.size();
    }
    probe_values_ += row_size * probe.rows(steps_);
  }
}

Readout::Variable Readout::variable_of(const Probe& probe) {
  if (probe.variable == "v") return Variable::kPotential;
  if (!is_conductance(probe.variable)) return Variable::kAdaptation;
  return probe.variable == "gsyn_inh" ? Variable::kInhibition : Variable::kExcitation;
}

float Readout::value_of(const Sampled& sampled, std::uint32_t slot, const CellState& state) const {
  if (sampled.group->own) return sampled.group->own->probed(sampled.own_index, slot);
  if (sampled.variable == Variable::kPotential) return sampled.group->potential(state, slot);
  if (sampled.variable == Variable::kAdaptation) return state.adaptation()[slot];
  const bool inhibitory = sampled.variable == Variable::kInhibition;
  if (spec_of(sampled.group->cell).synapse == SynapseKind::kAlpha) return state.alpha(inhibitory)[slot];
  return state.input(inhibitory)[slot] + fresh_input_->sums(inhibitory)[slot];
}

void Readout::sample(Step step, NeuronRange slots, const CellState& state, std::span<float> values) const {
  for (const Sampled& sampled : sampled_) {
    const NeuronRange own = overlap(sampled.slots, slots);
    if (is_empty(own) || (step + 1) % sampled.interval != 0) continue;
    const std::size_t first = sampled.first_value + step % steps_ / sampled.interval * sampled.row_size;
    for (std::uint32_t slot = own.first; slot < own.last; ++slot)
      values[first + (slot - sampled.slots.first)] = value_of(sampled, slot, state);
  }
}

void Readout::filter(const std::vector<NeuronId>& fired, std::vector<float>& values) {
  values.clear();
  for (const Filter& filter : filters_) {
    auto spike = std::ranges::lower_bound(fired, spike_of(filter.neurons.first, 0, steps_));
    for (NeuronId end = filter.neurons.first + filter.width; end <= filter.neurons.last;
         end += filter.width) {
      std::uint32_t spikes = 0;
      for (; spike != fired.end() && *spike < spike_of(end, 0, steps_); ++spike) ++spikes;
      double& rate = rates_[values.size()];
      rate += filter.share * (spikes * 1000.0 / filter.width - rate);
      values.push_back(static_cast<float>(rate));
    }
  }
}

}  // namespace myelin::engine
