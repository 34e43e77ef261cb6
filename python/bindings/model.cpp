// Models and run folders: what can be known without asking a node.
#include <charconv>
#include <cmath>

#include "client/folder/run_folder.h"
#include "client/reports/figures.h"
#include "client/reports/fork_facts.h"
#include "interventions.h"
#include "model/cells.h"
#include "model/intervention.h"
#include "model/probe_values.h"
#include "model/sensor_reach.h"

namespace myelin::python {
namespace {

using namespace py::literals;

template <class Items, class Describe>
py::tuple describe_each(const Items& items, const Describe& describe) {
  py::list described;
  for (const auto& item : items) described.append(describe(item));
  return described;
}

py::dict describe_module(const ModuleSpec& module) {
  const auto describe = [](const Population& population) {
    py::object shape = py::none();
    if (const std::optional<Shape>& grid = population.shape) {
      shape = grid->maps == 1 ? py::tuple(py::make_tuple(grid->rows, grid->columns))
                              : py::tuple(py::make_tuple(grid->maps, grid->rows, grid->columns));
    }
    return py::dict("name"_a = population.name, "first"_a = population.neurons.first,
                    "size"_a = population.neurons.size(), "cell"_a = spec_of(population).name,
                    "record"_a = population.record, "shape"_a = shape);
  };
  return py::dict("name"_a = module.name, "steps"_a = module.steps,
                  "populations"_a = describe_each(module.populations, describe));
}

py::dict describe_sensor(const Model& model, const Sensor& sensor) {
  return py::dict("name"_a = sensor.name, "module"_a = sensor.to.module, "channels"_a = sensor.channels,
                  "deadline"_a = sensor.deadline, "delay"_a = sensor.delay,
                  "kind"_a = kSensorKinds.at(static_cast<std::size_t>(sensor.kind)),
                  "modules"_a = py::frozenset(py::cast(modules_reached(model, sensor))));
}

bool has_units(const Model& model, const Group& group) {
  return std::ranges::all_of(group.ranges, [&](NeuronRange range) {
    return !population_of(model.modules[group.module], range.first).own;
  });
}

py::dict describe_actuator(const Model& model, const Actuator& actuator) {
  return py::dict("name"_a = actuator.name, "module"_a = actuator.from.module,
                  "channels"_a = actuator.channels, "variable"_a = actuator.variable,
                  "has_units"_a = has_units(model, actuator.from));
}

py::dict describe_probe(const Model& model, const Probe& probe) {
  const std::uint32_t steps = model.steps_of(probe.of);
  std::vector<std::pair<NeuronId, NeuronId>> ranges;
  ranges.reserve(probe.of.ranges.size());
  for (const auto [first, last] : probe.of.ranges) ranges.emplace_back(first, last);
  std::vector<std::string> names;
  for (std::size_t column = 0; !probe.is_by_neuron() && column < probe.columns(); ++column)
    names.push_back(column_name(probe, column));
  return py::dict("module"_a = probe.of.module, "first"_a = probe.of.ranges.front().first,
                  "size"_a = probe.of.size(), "variable"_a = probe.variable,
                  "every"_a = in_ms(probe.interval(steps), steps),
                  "has_units"_a = !probe.projection && has_units(model, probe.of),
                  "ranges"_a = py::tuple(py::cast(ranges)), "names"_a = py::tuple(py::cast(names)));
}

py::dict describe_projection(const Projection& projection) {
  std::optional<std::string_view> rule;
  if (projection.plasticity) rule = name_of(*projection.plasticity);
  return py::dict("source_module"_a = projection.from.module, "sources"_a = projection.from.size(),
                  "target_module"_a = projection.to.module, "targets"_a = projection.to.size(),
                  "plasticity"_a = rule);
}

py::dict describe_run(const RunFolder& folder) {
  const auto& options = folder.manifest().options;
  const auto started = options.find(kStartedOption);
  return py::dict("started"_a = started == options.end() ? "" : started->second, "id"_a = folder.setup()->id,
                  "first_tick"_a = first_live_tick(*folder.setup()),
                  "paced"_a = folder.setup()->options.paced, "lockstep"_a = folder.setup()->options.lockstep,
                  "fork"_a = json_text(fork_facts(*folder.setup()), -1),
                  **describe_model(folder.setup()->model));
}

// Rows of a synapse file. Numbers that are out of place are written too, for the loader to refuse.
py::bytes synapse_lines(const std::array<Numbers, 4>& columns) {
  constexpr std::size_t kLongestNumber = 24;
  constexpr std::array kDigits = {17, 17, 9, 17};  // a weight is held in single precision
  const py::ssize_t rows = columns[0].size();
  for (const Numbers& column : columns) MYELIN_CHECK(column.size() == rows);
  const auto text = std::make_unique_for_overwrite<char[]>(rows * columns.size() * (kLongestNumber + 1));
  char* end = text.get();
  without_gil([&] {
    for (py::ssize_t row = 0; row < rows; ++row) {
      for (std::size_t column = 0; column < columns.size(); ++column) {
        const double value = columns[column].data()[row];
        const bool is_count = !std::signbit(value) && value < 1e9 && value == std::floor(value);
        char* const limit = end + kLongestNumber;
        end = is_count ? std::to_chars(end, limit, static_cast<std::uint32_t>(value)).ptr
                       : std::to_chars(end, limit, value, std::chars_format::general, kDigits[column]).ptr;
        *end++ = column + 1 < columns.size() ? ',' : '\n';
      }
    }
  });
  return {text.get(), static_cast<std::size_t>(end - text.get())};
}

using Packed = py::array_t<float, py::array::c_style>;

Intervention unpack(const Model& model, const Packed& packed) {
  Intervention intervention = unpack_interventions({packed.data(), packed.data() + packed.size()}).at(0);
  MYELIN_WELL_FORMED(fault_in(intervention, model).empty());
  return intervention;
}

// Its module, or None for a reset, and what it does.
py::tuple describe_intervention(const RunFolder& folder, std::uint32_t sensor, const Packed& packed) {
  const Model& model = folder.setup()->model;
  const Sensor& spec = model.sensors.at(sensor);
  return py::make_tuple(spec.takes_resets() ? std::nullopt : std::optional(spec.to.module),
                        describe(unpack(model, packed), model));
}

// Its module, neurons, delay and duration. None for another kind of intervention.
py::object describe_silence(const RunFolder& folder, std::uint32_t sensor, const Packed& packed) {
  const Model& model = folder.setup()->model;
  const Intervention silence = unpack(model, packed);
  if (silence.kind != Intervention::Kind::kSilence) return py::none();
  py::list ranges;
  for (const NeuronRange& range : silence.group.ranges)
    ranges.append(py::make_tuple(range.first, range.last));
  return py::make_tuple(silence.group.module, ranges, model.sensors.at(sensor).delay, silence.duration);
}

bool takes_interventions(const RunFolder& folder) {
  return std::ranges::any_of(folder.setup()->model.sensors, &Sensor::takes_interventions);
}

}  // namespace

py::dict describe_model(const Model& model) {
  std::vector<Sensor> sensors = model.sensors;
  std::erase_if(sensors, std::mem_fn(&Sensor::takes_interventions));
  return py::dict(
      "seed"_a = model.seed, "modules"_a = describe_each(model.modules, describe_module),
      "projections"_a = describe_each(model.projections, describe_projection),
      "sensors"_a = describe_each(sensors, std::bind_front(describe_sensor, std::cref(model))),
      "actuators"_a = describe_each(model.actuators, std::bind_front(describe_actuator, std::cref(model))),
      "probes"_a = describe_each(model.probes, std::bind_front(describe_probe, std::cref(model))));
}

void bind_model(py::module_& module) {
  module.def("synapse_lines", synapse_lines);
  module.def("holds_run", RunFolder::holds_run);
  py::class_<RunFolder>(module, "RunFolder")
      .def(py::init(&RunFolder::open), py::call_guard<DefaultFloatMode>())
      .def("without", &RunFolder::without)
      .def("path", &RunFolder::path)
      .def("has_command", [](const RunFolder& folder) { return RunClaim::stands(folder.path()); })
      .def("owns", &RunFolder::owns)
      .def("describe_intervention", describe_intervention, py::call_guard<DefaultFloatMode>())
      .def("describe_silence", describe_silence, py::call_guard<DefaultFloatMode>())
      .def("takes_interventions", takes_interventions)
      .def("describe", describe_run);
}

}  // namespace myelin::python
