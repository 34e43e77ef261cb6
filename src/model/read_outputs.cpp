#include "model/read_outputs.h"

#include <fmt/format.h>

#include "model/cells.h"
#include "model/load.h"
#include "model/probe_values.h"
#include "model/projection_change.h"
#include "model/read_sensors.h"
#include "model/read_times.h"
#include "model/wiring.h"
#include "model/wording.h"

namespace myelin {
namespace {

std::string read_variable(const Field& field, const Group& group, const ModuleSpec& module) {
  std::string variable = field.text();
  for (const NeuronRange& range : group.ranges) {
    const Population& population = population_of(module, range.first);
    if (can_probe(population, variable)) continue;
    const CellSpec spec = spec_of(population);
    field.fail(
        fmt::format("in population \"{}\": {}", population.name,
                    unknown_name(fmt::format("{} variable", spec.name), variable, spec.probed_variables())));
  }
  return variable;
}

std::size_t probed_values(const Model& model, const Probe& probe) {
  return recorded_values(probe, probe.of.size()) * probe.rows(model.steps_of(probe.of));
}

}  // namespace

std::vector<Actuator> read_actuators(const std::vector<Field>& tables, GroupReader& groups) {
  std::vector<Actuator> actuators;
  std::map<ModuleId, std::size_t> channels;
  for (const Field& table : tables) {
    Actuator actuator{table.at("name").text(), groups.read(table.at("from"))};
    actuator.channels = read_channels(table, actuator.from);
    if ((channels[actuator.from.module] += actuator.channels) > limits::kActuatorChannels) {
      table.fail(past_limit(limits::kActuatorChannels, "actuator channels in a module"));
    }
    const std::optional<Field> variable = table.find("variable");
    if (variable)
      actuator.variable = read_variable(*variable, actuator.from, groups.modules()[actuator.from.module]);
    actuator.tau = variable && !table.find("tau") ? 0 : table.at("tau").number(limits::kPositive);
    actuators.push_back(std::move(actuator));
  }
  return actuators;
}

ProbeReader::ProbeReader(Model& model, GroupReader& groups) : model_(model), groups_(groups) {
  for (const Probe& probe : model.probes) values_[probe.of.module] += probed_values(model, probe);
}

void ProbeReader::add(const Field& table) {
  table.allow_only({"of", "projection", "pairs", "variable", "reduce", "every"}, "probe key");
  Probe& probe = model_.probes.emplace_back();
  if (const auto reduce = table.find("reduce")) {
    probe.reduce = static_cast<Probe::Reduction>(reduce->index_among(kReductions, "reduction"));
  }
  if (table.find("projection")) {
    of_weights_.emplace_back(model_.probes.size() - 1, table);
    return;
  }
  if (const auto pairs = table.find("pairs")) pairs->fail("only a probe of a projection has pairs");
  probe.of = groups_.read(table.at("of"));
  probe.variable = read_variable(table.at("variable"), probe.of, model_.modules[probe.of.module]);
  read_every(table, probe);
}

void ProbeReader::finish() {
  for (const auto& [index, table] : of_weights_) {
    Probe& probe = model_.probes[index];
    read_weights(table, probe);
    read_every(table, probe);
    if (probe.every % model_.steps_of(probe.of) != 0)
      table.at("every").must_be("whole ticks in a probe of weights");
  }
}

void ProbeReader::read_weights(const Field& table, Probe& probe) const {
  if (const auto of = table.find("of")) of->fail("a probe has either `of` or `projection`");
  if (const auto variable = table.find("variable"); variable && variable->text() != "w")
    variable->must_be(R"("w" in a probe of a projection)");
  const Field field = table.at("projection");
  const auto index = static_cast<std::size_t>(field.whole(0, limits::kProjections));
  if (index >= model_.projections.size())
    field.fail(fmt::format("there is no projection {}: the model has {}", index, model_.projections.size()));
  const Projection& projection = model_.projections[index];
  if (!projection.learns())
    field.fail(fmt::format("projection {} does not learn, so there is nothing to probe", index));
  probe.of = projection.to;
  probe.variable = "w";
  probe.projection = index;
  const std::optional<Field> pairs = table.find("pairs");
  if (pairs.has_value() == probe.reduces())
    table.fail("a probe of weights takes exactly one of pairs and reduce");
  if (!pairs) return;
  for (const Field& pair : pairs->items("a list of [source, target]")) {
    const std::vector<Field> ends = pair.items("[source, target]", 2);
    probe.pairs.push_back(synapse_key(ends[0].whole(0, projection.from.size() - 1),
                                      ends[1].whole(0, projection.to.size() - 1)));
  }
  if (probe.pairs.empty()) pairs->must_be("a list of one or more [source, target]");
}

void ProbeReader::read_every(const Field& table, Probe& probe) {
  const std::uint32_t steps = model_.steps_of(probe.of);
  if (const auto every = table.find("every")) probe.every = read_steps(*every, steps, 1);
  if (probe.every == steps) probe.every = 0;
  if ((values_[probe.of.module] += probed_values(model_, probe)) <= limits::kProbedValues) return;
  table.at(probe.projection ? "projection" : "of")
      .fail(past_limit(limits::kProbedValues, "probed values in a module") +
            (steps > 1 ? ", where each sample within a tick counts" : ""));
}

void add_probe(const Field& table, Model& model) {
  GroupReader groups(model.modules);
  ProbeReader probes(model, groups);
  probes.add(table);
  probes.finish();
}

}  // namespace myelin
