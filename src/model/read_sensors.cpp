#include "model/read_sensors.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "model/cells.h"
#include "model/wiring.h"
#include "model/wording.h"

namespace myelin {
namespace {

using SensorKind = Sensor::Kind;

SensorKind read_kind(const Field& table, SensorKind standard) {
  const std::optional<Field> field = table.find("kind");
  return field ? static_cast<SensorKind>(field->index_among(kSensorKinds, "sensor kind")) : standard;
}

// Only those of the group's populations that this kind drives.
Group read_driven(const Field& field, const Sensor& sensor, const std::vector<ModuleSpec>& modules,
                  GroupReader& groups) {
  if (sensor.reaches_cells()) return groups.read_targets(field);
  Group group = groups.read(field);
  std::erase_if(group.ranges, [&](const NeuronRange& range) {
    return !sensor.drives(population_of(modules[group.module], range.first).cell);
  });
  if (group.ranges.empty()) {
    const Cell wanted = sensor.kind == SensorKind::kRate ? Cell::kPoissonSource : Cell::kArraySource;
    field.fail(fmt::format("a sensor of this kind drives a {}, and {} has none", spec_of(wanted).name,
                           in_quotes(field.text())));
  }
  return group;
}

// Without a clock there is no deadline, so interventions may act at once.
void read_lookahead(const Field& table, Sensor& sensor) {
  sensor.deadline = table.at("deadline").whole(0, kMaxDelay - 1);
  sensor.delay = table.at("delay").whole(sensor.takes_interventions() ? 0 : 1, kMaxDelay);
  if (sensor.delay <= sensor.deadline && sensor.deadline > 0)
    table.at("delay").must_be(fmt::format("more than the deadline ({})", sensor.deadline));
}

// Without its lookahead.
Sensor read_sensor(const Field& table, const std::map<std::string, Field>& modulated, GroupReader& groups) {
  Sensor sensor{table.at("name").text()};
  const bool modulates = modulated.contains(sensor.name);
  sensor.kind = read_kind(table, modulates ? SensorKind::kLevel : SensorKind::kCurrent);
  if (sensor.kind == SensorKind::kLevel && !modulates) {
    table.fail(
        fmt::format(R"(this level would have no effect: no projection has modulator = {{ sensor = "{}" }})",
                    sensor.name));
  }
  if (!modulates && !table.find("to") && !modulated.empty()) {
    const auto names = std::views::keys(modulated);
    table.fail(fmt::format(R"(the sensor "{}" needs a `to`, as it is not among the modulators: {})",
                           sensor.name, fmt::join(names, ", ")));
  }
  const Field to = modulates && !table.find("to") ? modulated.at(sensor.name) : table.at("to");
  sensor.to = read_driven(to, sensor, groups.modules(), groups);
  sensor.channels =
      read_channels(table, sensor.to, sensor.kind == SensorKind::kSpikes ? sensor.to.size() : 1);
  if (sensor.channels > limits::kSourceChannels && !sensor.reaches_cells())
    table.fail(past_limit(limits::kSourceChannels, "channels of a sensor"));
  if (sensor.kind == SensorKind::kLevel && sensor.to.scattered && sensor.channels > 1) {
    table.fail(
        "a level has one channel for scattered cells: give it a `to` that is a population or a slice, or "
        "make a sensor for each channel");
  }
  if (const auto gain = table.find("gain")) {
    if (sensor.kind == SensorKind::kSpikes) gain->fail("a sensor of spikes has no gain");
    sensor.gain = gain->number(limits::kAmplitude);
  }
  return sensor;
}

// One that nothing can make fire is a slip.
void check_arrays(const Field& table, ModuleId id, const ModuleSpec& module,
                  const std::vector<Sensor>& sensors) {
  const std::vector<Field> tables = table.tables("population");
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const Population& population = module.populations[index];
    if (population.cell != Cell::kArraySource || !population.spike_ticks.empty()) continue;
    const auto drives = [&](const Sensor& sensor) {
      return sensor.to.module == id && !clipped(sensor.to, population.neurons).ranges.empty();
    };
    if (std::ranges::none_of(sensors, drives))
      tables[index].fail("a SpikeSourceArray needs params = { spike_ticks = [...] }, or a sensor of spikes");
  }
}

}  // namespace

std::uint32_t read_channels(const Field& table, const Group& group, std::uint32_t standard) {
  const std::optional<Field> field = table.find("channels");
  if (!field) return standard;
  const auto channels = static_cast<std::uint32_t>(field->whole(1, limits::kNeurons));
  if (group.size() % channels != 0) {
    field->fail(fmt::format("channels ({}) must divide the group's {} neurons", channels, group.size()));
  }
  return channels;
}

Sensor read_resets(const Field& table, const ModuleSpec& first_module) {
  table.allow_only({"deadline", "delay"}, "resets key");
  Sensor sensor{.name = kResetsName, .kind = SensorKind::kResets};
  for (const Population& population : first_module.populations)
    sensor.to.ranges.push_back(population.neurons);
  read_lookahead(table, sensor);
  return sensor;
}

std::vector<Sensor> read_sensors(const std::vector<Field>& tables, const std::vector<Field>& module_tables,
                                 const std::map<std::string, Field>& modulated, GroupReader& groups) {
  const std::vector<ModuleSpec>& modules = groups.modules();
  std::vector<Sensor> sensors;
  std::size_t currents = 0;
  for (const Field& table : tables) {
    Sensor& sensor = sensors.emplace_back(read_sensor(table, modulated, groups));
    if (sensor.reaches_cells() && (currents += sensor.channels) > limits::kSensorChannels)
      table.fail(past_limit(limits::kSensorChannels, "sensor channels in a model"));
    read_lookahead(table, sensor);
  }
  for (ModuleId module = 0; module < modules.size(); ++module) {
    const Field& table = module_tables[module];
    if (const std::optional<Field> declared = table.find("interventions")) {
      declared->allow_only({"deadline", "delay"}, "interventions key");
      read_lookahead(*declared,
                     sensors.emplace_back(Sensor{.name = modules[module].name + kInterventionsSuffix,
                                                 .to = groups.read(table.at("name")),
                                                 .kind = SensorKind::kInterventions}));
    }
    check_arrays(table, module, modules[module], sensors);
  }
  return sensors;
}

}  // namespace myelin
