#include "engine/readout.h"

#include <cmath>

#include "base/errors.h"
#include "engine/numerics.h"
#include "engine/own/own_cells.h"
#include "model/cells.h"

namespace myelin::engine {

Readout::Readout(const Model& model, const ModuleWiring& wiring, const SlotLayout& layout,
                 const std::vector<CellGroup>& groups, const FreshInput* fresh_input)
    : steps_(layout.module().steps), fresh_input_(fresh_input), rates_(wiring.actuator_values) {
  std::size_t totals = 0;
  for (const std::uint32_t index : wiring.actuators) {
    const Actuator& actuator = model.actuators[index];
    Filter& filter =
        filters_.emplace_back(&actuator, actuator.from.size() / actuator.channels,
                              actuator.tau == 0 ? 1 : exp_slope(-1 / actuator.tau) / actuator.tau);
    if (actuator.variable.empty()) continue;
    filter.first_total = totals;
    add_sampled(actuator.from, actuator.variable,
                {.interval = steps_, .first = totals, .added_up = filter.width}, layout, groups);
    totals += actuator.channels;
  }
  for (const std::uint32_t index : wiring.probes) {
    const Probe& probe = model.probes[index];
    const Group probed = clipped(probe.of, layout.own_neurons());
    const Step interval = probe.interval(steps_);
    if (probe.is_by_neuron()) {
      add_sampled(probed, probe.variable,
                  {.interval = interval, .first = probe_values_, .row_size = probed.size()}, layout, groups);
    } else {
      reduced_.push_back({&probe, probe_values_, totals});
    }
    if (probe.reduces() && !probe.projection) {
      add_sampled(probed, probe.variable,
                  {.interval = interval, .first = totals, .row_size = 1, .added_up = probed.size()}, layout,
                  groups);
      totals += probe.rows(steps_);
    }
    probe_values_ += recorded_values(probe, probed.size()) * probe.rows(steps_);
  }
  totals_.fill(std::vector<Total>(totals));
}

void Readout::add_sampled(const Group& own, const std::string& variable, Sampled common,
                          const SlotLayout& layout, const std::vector<CellGroup>& groups) {
  common.variable = variable_of(variable);
  for (const NeuronRange& neurons : own.ranges) {
    const std::uint32_t first = layout.slot_of(neurons.first);
    common.group = &groups[layout.population_at(first)];
    common.slots = {first, first + neurons.size()};
    common.own_index = common.group->own ? common.group->own->index_of(variable) : 0;
    sampled_.push_back(common);
    common.before += neurons.size();
  }
}

Readout::Variable Readout::variable_of(std::string_view name) {
  if (name == "v") return Variable::kPotential;
  if (!is_conductance(name)) return Variable::kAdaptation;
  return name == "gsyn_inh" ? Variable::kInhibition : Variable::kExcitation;
}

float Readout::value_of(const Sampled& sampled, std::uint32_t slot, const CellState& state) const {
  if (sampled.group->own) return sampled.group->own->probed(sampled.own_index, slot);
  if (sampled.variable == Variable::kPotential) return sampled.group->potential(state, slot);
  if (sampled.variable == Variable::kAdaptation) return state.adaptation()[slot];
  const bool inhibitory = sampled.variable == Variable::kInhibition;
  if (spec_of(sampled.group->cell).synapse == SynapseKind::kAlpha) return state.alpha(inhibitory)[slot];
  return state.input(inhibitory)[slot] + fresh_input_->sums(inhibitory)[slot];
}

void Readout::sample(Step step, NeuronRange slots, const CellState& state, std::span<float> values) {
  for (const Sampled& sampled : sampled_) {
    const NeuronRange own = overlap(sampled.slots, slots);
    if (is_empty(own) || (step + 1) % sampled.interval != 0) continue;
    const std::size_t first = sampled.first + step % steps_ / sampled.interval * sampled.row_size;
    if (sampled.added_up > 0) {
      add_up(sampled, own, state, std::span(totals_[step / steps_ % 2]).subspan(first));
      continue;
    }
    for (std::uint32_t slot = own.first; slot < own.last; ++slot)
      values[first + sampled.before + (slot - sampled.slots.first)] = value_of(sampled, slot, state);
  }
}

void Readout::add_up(const Sampled& sampled, NeuronRange slots, const CellState& state,
                     std::span<Total> totals) const {
  for (std::uint32_t slot = slots.first; slot < slots.last;) {
    const NeuronId index = sampled.before + (slot - sampled.slots.first);
    const std::uint32_t end = std::min(slots.last, slot + (sampled.added_up - index % sampled.added_up));
    Total total;
    for (; slot < end; ++slot) total.add(value_of(sampled, slot, state));
    totals[index / sampled.added_up].add_atomically(total);
  }
}

void Readout::sample_weights(const Probe& probe, const Learning& learning, Step step,
                             std::span<float> values) const {
  const std::uint32_t projection = probe.projection.value();
  if (probe.reduces()) {
    Total total;
    learning.for_each_synapse(projection, {0, UINT32_MAX}, step, [&](std::span<const Synapse> some) {
      for (const Synapse& synapse : some) total.add(synapse.weight);
    });
    return total.record(values);
  }
  std::optional<NeuronId> source;
  std::map<NeuronId, double> weights;  // of that, by target
  for (std::size_t column = 0; const std::uint64_t pair : probe.pairs) {
    if (const NeuronId next = source_of_key(pair); std::exchange(source, next) != next) {
      weights.clear();
      learning.for_each_synapse(projection, {next, next + 1}, step, [&](std::span<const Synapse> some) {
        for (const Synapse& synapse : some) weights[synapse.target] += synapse.weight;
      });
    }
    const auto found = weights.find(target_of_key(pair));
    values[column++] =
        found == weights.end() || std::isnan(found->second) ? NAN : static_cast<float>(found->second);
  }
}

void Readout::close(Tick tick, const Learning& learning, TickOutput& output) {
  std::vector<Total>& totals = totals_[tick % 2];
  for (const auto& [probe, first_value, first_total] : reduced_) {
    for (std::uint32_t row = 0; probe->sampled_step(tick, row, steps_); ++row) {
      const auto values = std::span(output.probes).subspan(first_value + row * Total::kRecordedValues);
      probe->projection ? sample_weights(*probe, learning, (tick + 1) * steps_, values)
                        : totals[first_total + row].record(values);
    }
  }
  filter(output.fired, totals, output.actuators);
  std::ranges::fill(totals, Total());
}

void Readout::filter(const std::vector<NeuronId>& fired, std::span<const Total> totals,
                     std::vector<float>& values) {
  values.clear();
  for (const Filter& filter : filters_) {
    spikes_.assign(filter.spec->channels, 0);
    auto spike = fired.begin();
    for (NeuronId before = 0; const NeuronRange& range : filter.spec->from.ranges) {
      spike = std::lower_bound(spike, fired.end(), spike_of(range.first, 0, steps_));
      for (; spike != fired.end() && *spike < spike_of(range.last, 0, steps_); ++spike)
        ++spikes_[(before + (neuron_of(*spike, steps_) - range.first)) / filter.width];
      before += range.size();
    }
    std::optional<std::size_t> total = filter.first_total;
    for (const std::uint32_t spikes : spikes_) {
      const double sum = total ? totals[(*total)++].sum() : spikes * 1000.0;
      double& rate = rates_[values.size()];
      rate += filter.share * (sum / filter.width - rate);
      values.push_back(static_cast<float>(rate));
    }
  }
}

}  // namespace myelin::engine
