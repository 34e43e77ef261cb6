#include "model/read_module.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "model/array_file.h"
#include "model/cells.h"
#include "model/read_times.h"
#include "model/whole_ticks.h"
#include "model/wording.h"

namespace myelin {
namespace {

std::vector<double> read_listed_values(const Field& field, limits::Bounds bounds, NeuronId size) {
  const std::string shape = fmt::format("an array of {}, with a number for each neuron", size);
  std::vector<double> values;
  values.reserve(size);
  if (ArrayFile::is_named_by(field)) {
    const ArrayFile file(field);
    if (file.size() != size) file.size_must_be(shape);
    file.for_each([&](std::size_t, const Field& value) { values.push_back(value.number(bounds)); });
  } else {
    for (const Field& value : field.at("values").called(field.label()).items(shape, size))
      values.push_back(value.number(bounds));
  }
  return values;
}

// A distribution, { values = [...] }, or an array file.
Distribution read_neuron_values(const Field& field, limits::Bounds bounds, Population& population) {
  if (field.is_array()) field.must_be("a number, or { values = [...] } with one for each neuron");
  if (!field.is_table()) return read_distribution(field, bounds);
  if (!ArrayFile::is_named_by(field) &&
      field.choice({"uniform", "normal", "lognormal", "values", "file"}, "distribution").label() != "values")
    return read_distribution(field, bounds);
  std::vector<double>& values = population.listed[std::string(field.label())];
  values = read_listed_values(field, bounds, population.neurons.size());
  const auto [least, most] = std::ranges::minmax(values);
  return {Distribution::Kind::kUniform, least, most};
}

// Of those that are not drawn at random.
void snap_given_times(Population& population) {
  std::map<std::string, std::vector<double>> given = population.listed;
  for (const auto& [name, value] : population.params) {
    const bool uniform = value.kind == Distribution::Kind::kUniform;
    if (value.b == (uniform ? value.a : 0)) given.try_emplace(name, 1, value.a);
  }
  const auto before = given;
  snap_times(given);
  for (auto& [name, values] : given) {
    if (values == before.at(name)) continue;
    const auto [least, most] = std::ranges::minmax(values);
    if (values.size() == 1 && !population.listed.contains(name)) {
      population.params[name] = {.a = least};
    } else {
      population.params[name] = {Distribution::Kind::kUniform, least, most};
      population.listed[name] = std::move(values);
    }
  }
}

// `defined` is the [[cell]] table of an own cell.
void read_params(const Field& table, const std::optional<Field>& defined, Population& population) {
  const CellSpec spec = spec_of(population);
  const std::optional<Field> given = table.find("params");
  if (given) given->allow_only(names_of(spec.params), fmt::format("{} parameter", spec.name));
  for (const Parameter& param : spec.params) {
    std::optional<Field> field = given ? given->find(param.name) : std::nullopt;
    if (!field && defined) field = defined->at("params").at(param.name);
    population.params.emplace(param.name, field ? read_neuron_values(*field, param.bounds, population)
                                                : Distribution{.a = param.standard});
  }
  if (!defined) snap_given_times(population);
  if (const auto conflict = parameter_conflict(population)) given.value_or(table).fail(*conflict);
}

void read_spike_ticks(const Field& params, std::uint32_t steps, Population& population) {
  params.allow_only({"spike_ticks"}, "SpikeSourceArray parameter");
  const std::optional<Field> field = params.find("spike_ticks");
  if (!field) return;
  const NeuronId size = population.neurons.size();
  const auto add = [&](NeuronId neuron, const Field& tick) {
    population.spike_ticks[neuron].push_back(read_steps(tick.called("a tick in spike_ticks"), steps, 0));
  };
  const auto put_in_order = [&](NeuronId neuron, const Field& list) {
    std::vector<Step>& ticks = population.spike_ticks[neuron];
    std::ranges::sort(ticks);
    if (const auto repeat = std::ranges::adjacent_find(ticks); repeat != ticks.end())
      list.fail(fmt::format("spike_ticks repeats tick {} for neuron {}", ms_text(*repeat, steps), neuron));
  };
  population.spike_ticks.resize(size);
  NeuronId neuron = 0;
  if (ArrayFile::is_named_by(*field)) {
    const ArrayFile file(*field);
    if (file.size() % 2 != 0) file.size_must_be("pairs of a neuron and a tick");
    file.for_each([&](std::size_t index, const Field& number) {
      if (index % 2 != 0) return add(neuron, number);
      neuron = number.called("a neuron in spike_ticks").whole(0, size - 1);
    });
    for (neuron = 0; neuron < size; ++neuron) put_in_order(neuron, *field);
    return;
  }
  const std::string shape = fmt::format("an array of {}, with a list of ticks for each neuron", size);
  for (const Field& list : field->items(shape, size)) {
    for (const Field& tick : list.called("each neuron's spike_ticks").items("a list such as [3, 9]"))
      add(neuron, tick);
    put_in_order(neuron++, list);
  }
}

void read_initial(const Field& initial, Population& population) {
  const CellSpec spec = spec_of(population);
  initial.allow_only(spec.variables, fmt::format("{} variable", spec.name));
  for (const std::string_view variable : spec.variables) {
    if (const auto field = initial.find(variable)) {
      population.initial.emplace(variable, read_neuron_values(*field, limits::kVoltage, population));
    }
  }
}

// The cell itself keeps those that are expressions.
void add_default_initial(const Field& defined, Population& population) {
  if (!defined.find("initial")) return;
  for (const Field& value : defined.at("initial").entries()) {
    if (!value.is_text())
      population.initial.emplace(value.label(), read_distribution(value, limits::kVoltage));
  }
}

Shape read_shape(const Field& field, NeuronId size) {
  constexpr std::string_view kWanted = "[rows, columns] or [maps, rows, columns]";
  std::vector<std::uint32_t> sides;
  for (const Field& side : field.items(kWanted))
    sides.push_back(side.called("each side of shape").whole(1, limits::kNeurons));
  if (sides.size() != 2 && sides.size() != 3) field.must_be(kWanted);
  const Shape shape{sides[sides.size() - 2], sides.back(), sides.size() == 3 ? sides[0] : 1};
  if (shape.places() != size)
    field.fail(fmt::format("shape has {} = {:.0f} places, but size is {}", fmt::join(sides, " x "),
                           shape.places(), size));
  return shape;
}

Population read_population(const Field& table, NeuronId first, std::uint32_t steps, CellReader& cells) {
  table.allow_only({"name", "size", "shape", "cell", "params", "initial", "record"}, "population key");
  Population population;
  population.name = table.at("name").name();
  const Field size = table.at("size");
  population.neurons = {first, first + static_cast<NeuronId>(size.whole(1, limits::kNeurons))};
  if (population.neurons.last > limits::kNeurons) {
    size.fail(fmt::format("this size takes the module past the limit of {} neurons", limits::kNeurons));
  }
  if (const auto shape = table.find("shape"))
    population.shape = read_shape(*shape, population.neurons.size());
  const std::optional<Field> defined = cells.read(table.at("cell"), steps, population);
  if (population.cell == Cell::kArraySource) {
    if (const auto params = table.find("params")) read_spike_ticks(*params, steps, population);
  } else {
    read_params(table, defined, population);
  }
  if (const auto initial = table.find("initial")) read_initial(*initial, population);
  if (defined) add_default_initial(*defined, population);
  if (const auto record = table.find("record")) population.record = record->boolean();
  return population;
}

std::vector<std::string> read_pins(const Field& field) {
  constexpr std::string_view kShape = "an array of one or two node names";
  std::vector<std::string> nodes;
  for (const Field& node : field.items(kShape)) nodes.push_back(node.text());
  if (nodes.empty() || nodes.size() > 2) field.must_be(kShape);
  if (nodes.size() == 2 && nodes[0] == nodes[1]) field.fail("nodes names the same node twice");
  return nodes;
}

}  // namespace

Distribution read_distribution(const Field& field, limits::Bounds bounds) {
  using Kind = Distribution::Kind;
  if (!field.is_table()) return {.a = field.number(bounds)};
  const Field choice = field.choice({"uniform", "normal", "lognormal"}, "distribution");
  const bool uniform = choice.label() == "uniform";
  const Kind bell = choice.label() == "normal" ? Kind::kNormal : Kind::kLognormal;
  const std::vector<Field> pair = choice.items(uniform ? "[lo, hi]" : "[mean, sd]", 2);
  const Distribution distribution{uniform ? Kind::kUniform : bell, pair[0].called(field.label()).number(),
                                  pair[1].called(field.label()).number()};
  // The engine takes these for 0, and would divide by it.
  if (distribution.kind == Kind::kLognormal && std::fpclassify(distribution.a) == FP_SUBNORMAL)
    choice.fail(fmt::format("{} cannot be lognormal with a mean so close to 0", field.label()));
  if (const auto fault = distribution_fault(distribution, bounds)) {
    choice.fail(fmt::format("{} {}", field.label(), *fault));
  }
  return distribution;
}

ModuleSpec read_module(const Field& table, std::uint32_t steps, CellReader& cells) {
  ModuleSpec module;
  module.name = table.at("name").name();
  module.steps = read_steps_in_tick(table, steps);
  std::set<std::string> names;
  const std::vector<Field> populations = table.tables("population");
  if (populations.empty()) table.fail(fmt::format("module \"{}\" has no [[module.population]]", module.name));
  for (const Field& population : populations) {
    const std::string& name =
        module.populations.emplace_back(read_population(population, module.size(), module.steps, cells)).name;
    if (!names.insert(name).second) {
      population.at("name").fail(
          fmt::format(R"(duplicate population name "{}" in module "{}")", name, module.name));
    }
  }
  if (const auto nodes = table.find("nodes")) module.nodes = read_pins(*nodes);
  return module;
}

}  // namespace myelin
