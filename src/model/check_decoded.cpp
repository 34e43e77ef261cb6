#include <algorithm>
#include <functional>
#include <utility>

#include "base/errors.h"
#include "model/cells.h"
#include "model/delays.h"
#include "model/load.h"
#include "model/parts.h"
#include "model/probe_values.h"
#include "model/read_plasticity.h"
#include "model/shapes.h"
#include "model/wiring.h"

namespace myelin {
namespace {

void check_distribution(const Distribution& distribution, limits::Bounds bounds) {
  MYELIN_WELL_FORMED(distribution.kind <= Distribution::Kind::kLognormal);
  MYELIN_WELL_FORMED(!distribution_fault(distribution, bounds));
}

void check_spike_ticks(const Population& population) {
  const NeuronId lists = population.cell == Cell::kArraySource ? population.neurons.size() : 0;
  MYELIN_WELL_FORMED(population.spike_ticks.size() == lists || population.spike_ticks.empty());
  for (const std::vector<Tick>& ticks : population.spike_ticks) {
    MYELIN_WELL_FORMED(std::ranges::adjacent_find(ticks, std::greater_equal()) == ticks.end());
    MYELIN_WELL_FORMED(ticks.empty() || (ticks.front() >= 0 && ticks.back() <= limits::kTick));
  }
}

void check_population(const Population& population) {
  MYELIN_WELL_FORMED(limits::is_valid_name(population.name) &&
                     static_cast<std::size_t>(population.cell) < cell_specs().size());
  MYELIN_WELL_FORMED(!population.shape || population.shape->places() == population.neurons.size());
  if (population.own) equations::check_decoded(*population.own);
  MYELIN_WELL_FORMED(population.own ? population.cell == kind_of(*population.own)
                                    : !spec_of(population.cell).name.empty());
  const CellSpec spec = spec_of(population);
  MYELIN_WELL_FORMED(population.params.size() == spec.params.size());
  for (const Parameter& param : spec.params) {
    const auto given = population.params.find(std::string(param.name));
    MYELIN_WELL_FORMED(given != population.params.end());
    limits::Bounds bounds = param.bounds;
    bounds.or_infinity &=
        given->second.kind == Distribution::Kind::kConstant || population.listed.contains(given->first);
    check_distribution(given->second, bounds);
  }
  for (const auto& [variable, distribution] : population.initial) {
    MYELIN_WELL_FORMED(has_variable(population, variable));
    check_distribution(distribution, limits::kVoltage);
  }
  for (const auto& [name, values] : population.listed) {
    const auto& given = population.params.contains(name) ? population.params : population.initial;
    MYELIN_WELL_FORMED(given.contains(name) && values.size() == population.neurons.size());
    const limits::Bounds range{given.at(name).a, given.at(name).b};
    MYELIN_WELL_FORMED(given.at(name).kind == Distribution::Kind::kUniform);
    MYELIN_WELL_FORMED(std::ranges::all_of(values, [&](double value) { return range.hold(value); }));
  }
  MYELIN_WELL_FORMED(!parameter_conflict(population));
  check_spike_ticks(population);
}

void check_module(const ModuleSpec& module) {
  MYELIN_WELL_FORMED(limits::is_valid_name(module.name) && !module.populations.empty() &&
                     module.nodes.size() <= 2);
  MYELIN_WELL_FORMED(module.steps >= 1 && module.steps <= limits::kSteps);
  NeuronId next = 0;
  for (const Population& population : module.populations) {
    MYELIN_WELL_FORMED(population.neurons.first == next && population.neurons.last > next);
    next = population.neurons.last;
    MYELIN_WELL_FORMED(next <= limits::kNeurons);
    check_population(population);
  }
}

// Each range lies within a population, and `fits` its cell. Only populations that do not fit may lie between.
template <class Fits>
void check_ranges(const Model& model, const Group& group, const Fits& fits, bool may_scatter = false) {
  MYELIN_WELL_FORMED(group.module < model.modules.size() && !group.ranges.empty());
  const ModuleSpec& module = model.modules[group.module];
  NeuronId next = group.ranges.front().first;
  for (const NeuronRange& range : group.ranges) {
    MYELIN_WELL_FORMED(range.first < range.last && range.last <= module.size());
    if (may_scatter || group.scattered) next = std::max(next, range.first);
    while (next < range.first && !fits(population_of(module, next).cell))
      next = population_of(module, next).neurons.last;
    const Population& population = population_of(module, range.first);
    MYELIN_WELL_FORMED(range.first == next && range.last <= population.neurons.last && fits(population.cell));
    next = range.last;
  }
  MYELIN_WELL_FORMED(!group.scattered ||
                     next <= population_of(module, group.ranges.front().first).neurons.last);
}

void check_group(const Model& model, const Group& group, bool may_scatter = false) {
  check_ranges(model, group, [](Cell) { return true; }, may_scatter);
}

void check_targets(const Model& model, const Group& group, bool may_scatter = false) {
  check_ranges(model, group, [](Cell cell) { return !is_source(cell); }, may_scatter);
}

void check_receptors(const Model& model, const Group& group, const Receptors& receptors) {
  MYELIN_WELL_FORMED(!receptor_fault(receptors, model.modules[group.module], group));
  for (const auto& [name, factor] : receptors) MYELIN_WELL_FORMED(limits::kAmplitude.hold(factor));
}

void check_delays(const DelayBounds& bounds, Step least, Step most) {
  MYELIN_WELL_FORMED(bounds.least() <= least && least <= most && most <= bounds.most());
}

void check_normal_delay(const Projection& projection, const NormalDelay& normal) {
  const limits::Bounds steps{0, kMaxDelay * limits::kSteps};
  for (const double value : {normal.mean, normal.sd, normal.min, normal.max})
    MYELIN_WELL_FORMED(steps.hold(value));
  MYELIN_WELL_FORMED(projection.rule != Rule::kList && limits::kPositive.hold(normal.sd));
  MYELIN_WELL_FORMED(std::max<Step>(1, nearest_step(normal.min)) == projection.min_delay &&
                     nearest_step(normal.max) >= projection.max_delay);
}

void check_plasticity(const Model& model, const Projection& projection, const Plasticity& plasticity) {
  MYELIN_WELL_FORMED(plasticity.rule <= Plasticity::Rule::kOwn &&
                     plasticity.delay_is <= Plasticity::DelayIs::kDendritic);
  MYELIN_WELL_FORMED((plasticity.rule == Plasticity::Rule::kOwn) == (plasticity.own != nullptr));
  if (plasticity.own) equations::check_decoded(*plasticity.own);
  MYELIN_WELL_FORMED(plasticity.parameters.size() ==
                     (plasticity.own ? plasticity.own->parameters.size() : 0));
  for (const double value : plasticity.parameters) MYELIN_WELL_FORMED(limits::kOwnParameter.hold(value));
  for (const auto& [name, distribution] : plasticity.drawn) {
    const auto parameter = std::ranges::find(parameters_of(plasticity.rule), name, &RuleParameter::name);
    MYELIN_WELL_FORMED(parameter != parameters_of(plasticity.rule).end() && parameter->may_be_drawn);
    check_distribution(distribution, parameter->bounds);
  }
  Plasticity others = plasticity;
  for (const RuleParameter& parameter : parameters_of(plasticity.rule))
    MYELIN_WELL_FORMED(parameter.bounds.hold(std::exchange(others.*parameter.member, 0)));
  for (std::size_t rule = 0; rule < kPlasticityRules.size(); ++rule) {
    for (const RuleParameter& parameter : parameters_of(static_cast<Plasticity::Rule>(rule)))
      MYELIN_WELL_FORMED(others.*parameter.member == 0);
  }
  MYELIN_WELL_FORMED(plasticity.own || plasticity.modulator.has_value() == plasticity.is_modulated());
  if (const Modulator* spikes = plasticity.modulating_spikes()) {
    check_group(model, spikes->from);
    check_delays(delay_bounds(model.modules, spikes->from, projection.to), spikes->delay, spikes->delay);
    MYELIN_WELL_FORMED(spikes->channels >= 1);
  } else if (plasticity.modulator) {
    MYELIN_WELL_FORMED(plasticity.rule != Plasticity::Rule::kTeacher &&
                       plasticity.modulator->sensor < model.sensors.size() &&
                       plasticity.modulator->from.ranges.empty());
  }
  MYELIN_WELL_FORMED(!parameter_conflict(plasticity) &&
                     !plasticity_fault(projection, plasticity, model.sensors));
}

void check_convolution(const Model& model, const Projection& projection, const Convolution& convolution) {
  for (const KernelAxis axis : {convolution.rows, convolution.columns}) {
    MYELIN_WELL_FORMED(axis.size >= 1 && axis.stride >= 1 &&
                       std::max(axis.stride, axis.padding) <= limits::kNeurons);
  }
  MYELIN_WELL_FORMED(convolution.kernel.size() <= limits::kKernelWeights);
  for (const float weight : convolution.kernel) MYELIN_WELL_FORMED(limits::kAmplitude.hold(weight));
  MYELIN_WELL_FORMED(!shape_fault(model.modules, projection) &&
                     !convolution_fault(model.modules, projection));
  MYELIN_WELL_FORMED(projection.count == convolved_synapses(model.modules, projection));
}

void check_projection(const Model& model, const Projection& projection) {
  check_group(model, projection.from);
  check_targets(model, projection.to);
  check_receptors(model, projection.to, projection.receptors);
  MYELIN_WELL_FORMED(projection.rule <= Rule::kConvolution &&
                     limits::kProbability.hold(projection.probability));
  MYELIN_WELL_FORMED(projection.rule != Rule::kGaussian ||
                     (limits::kPositive.hold(projection.sigma) && !shape_fault(model.modules, projection)));
  MYELIN_WELL_FORMED(projection.rule != Rule::kOneToOne || projection.from.size() == projection.to.size());
  MYELIN_WELL_FORMED(projection.convolution.has_value() == (projection.rule == Rule::kConvolution));
  if (projection.convolution) check_convolution(model, projection, *projection.convolution);
  MYELIN_WELL_FORMED(projection.rule == Rule::kFixedTotal || projection.convolution ||
                     projection.count <= limits::kDegree);
  MYELIN_WELL_FORMED(projection.synapses() <= limits::kSynapses);
  MYELIN_WELL_FORMED(projection.synapses() / projection.from.size() <= limits::kSynapsesOfASource);
  check_delays(delay_bounds(model.modules, projection.from, projection.to), projection.min_delay,
               projection.max_delay);
  if (projection.normal_delay) check_normal_delay(projection, *projection.normal_delay);
  check_distribution(projection.weight, limits::kAmplitude);
  check_decoded(projection, projection.list);
  MYELIN_WELL_FORMED(projection.rows_apart == 0 ||
                     (projection.rule == Rule::kList && projection.list.size() == 0 &&
                      projection.rows_apart <= limits::kListedSynapses));
  if (projection.plasticity) check_plasticity(model, projection, *projection.plasticity);
}

void check_stimulus(const Model& model, const Stimulus& stimulus) {
  check_targets(model, stimulus.to, true);
  if (stimulus.kind == Stimulus::Kind::kPoisson) check_receptors(model, stimulus.to, stimulus.receptors);
  MYELIN_WELL_FORMED(stimulus.kind <= Stimulus::Kind::kCurrent);
  MYELIN_WELL_FORMED(limits::kStimulusRate.hold(stimulus.rate) &&
                     limits::kAmplitude.hold(stimulus.amplitude));
  MYELIN_WELL_FORMED(limits::kDeviation.hold(stimulus.sd) && stimulus.interval >= 1);
  MYELIN_WELL_FORMED(stimulus.start >= 0 && stimulus.start <= limits::kTick &&
                     stimulus.start < stimulus.stop);
  MYELIN_WELL_FORMED(stimulus.every == 0 ||
                     (stimulus.every >= stimulus.stop - stimulus.start && stimulus.every <= limits::kTick));
}

void check_channels(const std::string& name, const Group& group, std::uint32_t channels) {
  MYELIN_WELL_FORMED(limits::is_valid_name(name) && channels > 0 && group.size() % channels == 0);
}

void check_sensors(const Model& model) {
  std::size_t channels = 0;
  std::int64_t intervened = -1;  // the last module that takes interventions
  for (const Sensor& sensor : model.sensors) {
    MYELIN_WELL_FORMED(sensor.kind <= Sensor::Kind::kResets && sensor.channels <= limits::kSourceChannels);
    check_ranges(
        model, sensor.to, [&](Cell cell) { return sensor.drives(cell); },
        sensor.kind != Sensor::Kind::kLevel);
    MYELIN_WELL_FORMED(sensor.kind != Sensor::Kind::kLevel || !sensor.to.scattered || sensor.channels == 1);
    if (sensor.takes_resets()) {
      MYELIN_WELL_FORMED(&sensor == &model.sensors.back() && sensor.name == kResetsName &&
                         sensor.channels == 1);
    } else if (sensor.takes_interventions()) {
      const ModuleSpec& module = model.modules[sensor.to.module];
      MYELIN_WELL_FORMED(sensor.name == module.name + kInterventionsSuffix &&
                         sensor.to.size() == module.size());
      MYELIN_WELL_FORMED(sensor.channels == 1 &&
                         std::exchange(intervened, sensor.to.module) < sensor.to.module);
    } else {
      check_channels(sensor.name, sensor.to, sensor.channels);
      MYELIN_WELL_FORMED(intervened < 0 && sensor.delay > 0);
    }
    MYELIN_WELL_FORMED(limits::kAmplitude.hold(sensor.gain));
    MYELIN_WELL_FORMED(sensor.deadline >= 0 && sensor.delay >= 0 && sensor.delay <= kMaxDelay);
    MYELIN_WELL_FORMED(sensor.deadline < sensor.delay || sensor.deadline == 0);
    if (sensor.reaches_cells()) channels += sensor.channels;
  }
  MYELIN_WELL_FORMED(channels <= limits::kSensorChannels);
}

void check_observed(const Model& model, const Group& group, const std::string& variable) {
  for (const NeuronRange& range : group.ranges)
    MYELIN_WELL_FORMED(can_probe(population_of(model.modules[group.module], range.first), variable));
}

void check_outputs(const Model& model) {
  std::vector<std::size_t> channels(model.modules.size());
  for (const Actuator& actuator : model.actuators) {
    check_group(model, actuator.from, true);
    check_channels(actuator.name, actuator.from, actuator.channels);
    channels[actuator.from.module] += actuator.channels;
    if (!actuator.variable.empty()) check_observed(model, actuator.from, actuator.variable);
    MYELIN_WELL_FORMED(
        (limits::kPositive.hold(actuator.tau) || (actuator.tau == 0 && !actuator.variable.empty())) &&
        channels[actuator.from.module] <= limits::kActuatorChannels);
  }
  std::vector<std::size_t> values(model.modules.size());
  for (const Probe& probe : model.probes) {
    MYELIN_WELL_FORMED(probe.reduce <= Probe::Reduction::kMean &&
                       probe.pairs.empty() == (probe.reduces() || !probe.projection));
    if (const auto index = probe.projection) {
      MYELIN_WELL_FORMED(*index < model.projections.size() && model.projections[*index].learns());
      const Group& targets = model.projections[*index].to;
      check_targets(model, probe.of);
      MYELIN_WELL_FORMED(probe.of.module == targets.module && probe.every % model.steps_of(targets) == 0);
    } else {
      check_group(model, probe.of, true);
      check_observed(model, probe.of, probe.variable);
    }
    MYELIN_WELL_FORMED(probe.every >= 0 && probe.every <= limits::kTick);
    values[probe.of.module] += recorded_values(probe, probe.of.size()) * probe.rows(model.steps_of(probe.of));
    MYELIN_WELL_FORMED(values[probe.of.module] <= limits::kProbedValues);
  }
}

void check_carried(const Model& model, const Carried& carried) {
  MYELIN_WELL_FORMED(carried.counted_from >= 0 && carried.counted_from <= carried.tick &&
                     carried.tick <= limits::kTick);
  MYELIN_WELL_FORMED(carried.module_draws.size() == model.modules.size() &&
                     carried.states.size() == model.modules.size());
  MYELIN_WELL_FORMED(carried.projection_draws.size() == model.projections.size() &&
                     carried.wirings.size() == model.projections.size());
  MYELIN_WELL_FORMED(carried.stimulus_draws.size() == model.stimuli.size());
  for (const auto& [list, rows_apart] : carried.states) {
    MYELIN_WELL_FORMED(list.size() == 0 || (rows_apart == 0 && list.sources.size() == 1 &&
                                            list.ends.size() == 1 && list.ends[0] == list.size()));
  }
}

}  // namespace

void check_decoded(const Projection& projection, const SynapseList& list) {
  const auto ascend = [](const auto& values) {
    return std::ranges::adjacent_find(values, std::greater_equal()) == values.end();
  };
  MYELIN_WELL_FORMED(list.ends.size() == list.sources.size() && ascend(list.sources) && ascend(list.ends));
  MYELIN_WELL_FORMED(list.size() == (list.ends.empty() ? 0 : list.ends.back()));
  MYELIN_WELL_FORMED(list.delay_highs.empty() || list.delay_highs.size() == list.size());
  if (list.sources.empty()) return;
  MYELIN_WELL_FORMED(projection.rule == Rule::kList && list.sources.back() < projection.from.size());
  const NeuronId targets = projection.to.size();
  for (const std::uint64_t& packed : list.packed) {
    const ListedSynapse synapse = unpacked(packed);
    MYELIN_WELL_FORMED(synapse.target < targets && limits::kAmplitude.hold(synapse.weight));
    MYELIN_WELL_FORMED(list.delay(packed) >= projection.min_delay &&
                       list.delay(packed) <= projection.max_delay);
  }
  MYELIN_WELL_FORMED(!projection.plasticity || !listed_weight_fault(list, *projection.plasticity));
}

void check_decoded(const Model& model) {
  MYELIN_WELL_FORMED(!model.modules.empty() && model.modules.size() <= limits::kModules);
  model.projections.check();
  for (const ModuleSpec& module : model.modules) check_module(module);
  check_sensors(model);
  model.projections.for_each([&](const Projection& projection) { check_projection(model, projection); });
  for (const Stimulus& stimulus : model.stimuli) check_stimulus(model, stimulus);
  check_outputs(model);
  check_parts(model);
  if (model.carried) check_carried(model, *model.carried);
  MYELIN_WELL_FORMED(std::ranges::is_sorted(model.reseedings, {}, &Reseeding::tick));
}

}  // namespace myelin
