#include "model/read_plasticity.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "model/cells.h"
#include "model/read_module.h"
#include "model/read_times.h"
#include "model/wiring.h"
#include "model/wording.h"

namespace myelin {
namespace {

std::string_view modulator_key(const Plasticity& plasticity) {
  return plasticity.rule == Plasticity::Rule::kTeacher ? "teacher" : "modulator";
}

// One value for the whole projection leaves one state for each source, not for each synapse.
double synaptic_time_constant(const Field& table, const Projection& projection, const ModuleSpec& module) {
  std::set<double> values;
  const std::string name = has_weight_of_sign(projection, -1) ? "tau_syn_I" : "tau_syn_E";
  for (const NeuronRange& range : projection.to.ranges) {
    if (population_of(module, range.first).own) table.fail("onto a cell of equations, tsodyks needs tau_psc");
    const auto& params = population_of(module, range.first).params;
    const Distribution value = params.contains(name) ? params.at(name) : Distribution{};
    values.insert(value.a);
    if (value.kind != Distribution::Kind::kConstant)
      values.insert(value.kind == Distribution::Kind::kUniform ? value.b : value.a + value.b);
  }
  if (values.size() > 1) table.fail("the targets' synaptic time constants differ, so tsodyks needs tau_psc");
  return std::min(*values.begin(), limits::kSlowTime.most);
}

Plasticity::DelayIs read_delay_is(const Field& table) {
  const std::optional<Field> field = table.find("delay_is");
  if (!field) {
    table.fail(
        R"(plasticity needs delay_is: with "axonal" a pair's interval is t_post - (t_pre + delay), and with )"
        R"("dendritic", as in NEST, it is t_post + delay - t_pre)");
  }
  return static_cast<Plasticity::DelayIs>(field->index_among(kDelayKinds, "delay_is"));
}

Modulator read_modulator(const Field& table, const Plasticity& plasticity, const Projection& projection,
                         const std::vector<Sensor>& sensors, GroupReader& groups) {
  const bool teaches = plasticity.rule == Plasticity::Rule::kTeacher;
  if (!table.is_table()) table.must_be(R"(a table such as { from = "module.population", delay = 2 })");
  if (const std::optional<Field> name = table.find("sensor")) {
    if (teaches)
      name->fail("a teacher is spikes: let a sensor of spikes drive a SpikeSourceArray, and name that");
    for (const std::string_view key : {"from", "delay", "channels", "tau"}) {
      if (table.find(key)) table.fail(fmt::format("a modulator with a sensor takes no {}", key));
    }
    table.allow_only({"sensor"}, "modulator key");
    const auto found = std::ranges::find(sensors, name->text(), &Sensor::name);
    if (found == sensors.end()) name->fail(unknown_name("sensor", name->text(), names_of(sensors)));
    return {.sensor = found - sensors.begin()};
  }
  std::vector<std::string_view> keys = {"from", "delay", "channels", "sensor"};
  if (plasticity.own) keys.emplace_back("tau");
  table.allow_only(keys, fmt::format("{} key", table.label()));
  Modulator modulator{groups.read(table.at("from"))};
  modulator.delay =
      read_delay(table.at("delay"), delay_bounds(groups.modules(), modulator.from, projection.to));
  if (teaches) modulator.channels = std::min(modulator.from.size(), projection.to.size());
  if (const auto channels = table.find("channels")) modulator.channels = channels->whole(1, limits::kNeurons);
  return modulator;
}

std::string outside_bounds(double weight, const Plasticity& plasticity) {
  return fmt::format("the initial weight {:g} is not between w_min ({:g}) and w_max ({:g}){}", weight,
                     plasticity.w_min, plasticity.w_max,
                     weight * plasticity.w_max < 0 ? ": w_max must have the weights' sign" : "");
}

// For channels that are equal parts of the projection's own targets.
std::optional<std::string> scattering_fault(const Projection& projection, const Plasticity& plasticity,
                                            std::uint32_t channels) {
  if (!projection.to.scattered || channels == 1 || plasticity.rule == Plasticity::Rule::kTeacher)
    return std::nullopt;
  return "a modulator has one channel for scattered targets: make a projection for each channel";
}

std::optional<std::string> modulator_fault(const Projection& projection, const Plasticity& plasticity,
                                           const std::vector<Sensor>& sensors) {
  const Modulator& modulator = plasticity.modulator.value();
  if (!modulator.sensor) {
    if (modulator.from.size() % modulator.channels == 0 && projection.to.size() % modulator.channels == 0)
      return scattering_fault(projection, plasticity, modulator.channels);
    return fmt::format("channels ({}) must divide both the {} neurons that modulate and the {} targets",
                       modulator.channels, modulator.from.size(), projection.to.size());
  }
  const Sensor& sensor = sensors.at(*modulator.sensor);
  if (sensor.kind != Sensor::Kind::kLevel)
    return fmt::format(R"(the sensor "{}" must be of kind "level" to modulate)", sensor.name);
  if (sensor.to.module != projection.to.module) {
    if (projection.to.size() % sensor.channels == 0)
      return scattering_fault(projection, plasticity, sensor.channels);
    return fmt::format(R"(the {} channels of the sensor "{}" must divide this projection's {} targets)",
                       sensor.channels, sensor.name, projection.to.size());
  }
  const std::vector<NeuronRange> reached = united(sensor.to.ranges);
  const auto is_covered = [&](NeuronRange range) {
    const auto around = std::ranges::lower_bound(reached, range.last, {}, &NeuronRange::last);
    return around != reached.end() && around->first <= range.first;
  };
  if (std::ranges::all_of(projection.to.ranges, is_covered)) return std::nullopt;
  return fmt::format(R"(the sensor "{}" needs a `to` that includes all of this projection's targets)",
                     sensor.name);
}

void read_own_modulator(const Field& given, const Projection& projection, const std::vector<Sensor>& sensors,
                        GroupReader& groups, Plasticity& plasticity) {
  const RuleParameter& tau = parameters_of(plasticity.rule).front();
  plasticity.tau_n = tau.standard.value();
  const std::optional<Field> table = given.is_table() ? given.find("modulator") : std::nullopt;
  if (!table) return;
  plasticity.modulator = read_modulator(*table, plasticity, projection, sensors, groups);
  if (const auto field = table->find(tau.name)) plasticity.tau_n = field->number(tau.bounds);
}

Plasticity read_built_in(const Field& table, Plasticity::Rule rule, const Projection& projection,
                         const std::vector<Sensor>& sensors, GroupReader& groups) {
  Plasticity plasticity{rule};
  std::vector<std::string_view> keys = names_of(parameters_of(plasticity.rule));
  keys.emplace_back("rule");
  if (plasticity.pairs_spikes()) keys.emplace_back("delay_is");
  if (plasticity.is_modulated()) keys.push_back(modulator_key(plasticity));
  table.allow_only(keys, fmt::format("{} key", table.at("rule").text()));

  for (const RuleParameter& parameter : parameters_of(plasticity.rule)) {
    double& value = plasticity.*parameter.member;
    if (parameter.standard && !table.find(parameter.name)) {
      value = *parameter.standard;
    } else if (const Field field = table.at(parameter.name); parameter.may_be_drawn && field.is_table()) {
      value =
          (plasticity.drawn[std::string(parameter.name)] = read_distribution(field, parameter.bounds)).mean();
    } else {
      value = field.number(parameter.bounds);
    }
  }
  if (!plasticity.changes_weights() && !table.find("tau_psc"))
    plasticity.tau_psc = synaptic_time_constant(table, projection, groups.modules()[projection.to.module]);
  if (plasticity.pairs_spikes()) plasticity.delay_is = read_delay_is(table);
  if (plasticity.is_modulated()) {
    plasticity.modulator =
        read_modulator(table.at(modulator_key(plasticity)), plasticity, projection, sensors, groups);
  }
  return plasticity;
}

}  // namespace

Plasticity read_plasticity(const Field& table, const Projection& projection,
                           const std::vector<Sensor>& sensors, GroupReader& groups, SynapseReader& own) {
  constexpr std::string_view kShape = R"(a table such as { rule = "tsodyks", U = 0.2 })";
  std::vector<std::string_view> names = own.names();
  if (!table.is_table() && (!table.is_text() || names.empty())) table.must_be(kShape);
  const Field name = table.is_table() ? table.at("rule") : table;
  names.insert(names.begin(), kPlasticityRules.begin(), kPlasticityRules.end());
  const std::size_t index = name.index_among(names, "plasticity rule");
  Plasticity plasticity;
  if (index < kPlasticityRules.size()) {
    if (!table.is_table()) table.must_be(kShape);
    plasticity = read_built_in(table, static_cast<Plasticity::Rule>(index), projection, sensors, groups);
  } else {
    plasticity = own.read(name, table);
    read_own_modulator(table, projection, sensors, groups, plasticity);
  }
  if (const auto conflict = parameter_conflict(plasticity)) table.fail(*conflict);
  if (const auto fault = plasticity_fault(projection, plasticity, sensors)) table.fail(*fault);
  return plasticity;
}

std::map<std::string, Field> modulated_groups(const Field& root) {
  std::map<std::string, Field> groups;
  for (const Field& table : root.tables("projection")) {
    std::optional<Field> field = table;
    for (const std::string_view key : {"plasticity", "modulator", "sensor"})
      field = field && field->is_table() ? field->find(key) : std::nullopt;
    if (field) groups.emplace(field->text(), table.at("to"));
  }
  return groups;
}

std::optional<std::string> plasticity_fault(const Projection& projection, const Plasticity& plasticity,
                                            const std::vector<Sensor>& sensors) {
  if (projection.rule != Rule::kList) {
    const Distribution& weight = projection.weight;
    for (const double end : {weight.a, weight.kind == Distribution::Kind::kUniform ? weight.b : weight.a}) {
      if (!weight_bounds(plasticity).hold(end)) return outside_bounds(end, plasticity);
    }
  }
  if (has_weight_of_sign(projection, 1) && has_weight_of_sign(projection, -1) &&
      !plasticity.changes_weights())
    return "the weights of a projection with tsodyks must have one sign";
  if (projection.synapses() > limits::kLearningSynapses)
    return past_limit(limits::kLearningSynapses, "synapses in a plastic projection");
  if (projection.from.size() * (projection.max_delay - projection.min_delay + 1.0) >
      limits::kLearningSynapses)
    return past_limit(limits::kLearningSynapses, "pairs of a source and a delay in a plastic projection");
  if (auto fault = listed_weight_fault(projection.list, plasticity)) return fault;
  if (plasticity.modulator && plasticity.rule != Plasticity::Rule::kTeacher &&
      plasticity.modulator->channels > limits::kModulatorChannels) {
    return past_limit(limits::kModulatorChannels, "channels of a modulator");
  }
  return plasticity.modulator ? modulator_fault(projection, plasticity, sensors) : std::nullopt;
}

bool has_weight_of_sign(const Projection& projection, float sign) {
  if (projection.rule != Rule::kList) return sign * projection.weight.mean() > 0;
  return std::ranges::any_of(projection.list.packed,
                             [&](std::uint64_t row) { return sign * unpacked(row).weight > 0; });
}

std::optional<std::string> listed_weight_fault(const SynapseList& list, const Plasticity& plasticity) {
  // Lists hold single precision, in which a weight at a bound may lie just past it.
  const limits::Bounds bounds = weight_bounds(plasticity);
  const auto least = static_cast<float>(bounds.least);
  const auto most = static_cast<float>(bounds.most);
  for (const std::uint64_t row : list.packed) {
    const float weight = unpacked(row).weight;
    if (weight < least || weight > most) return outside_bounds(weight, plasticity);
  }
  return std::nullopt;
}

}  // namespace myelin
