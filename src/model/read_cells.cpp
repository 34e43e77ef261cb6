#include "model/read_cells.h"

#include <fmt/format.h>

#include <algorithm>

#include "model/cells.h"
#include "model/equations/cell_builder.h"
#include "model/equations/library.h"
#include "model/equations/methods.h"
#include "model/read_module.h"
#include "model/steps.h"
#include "model/wording.h"

namespace myelin {
namespace {

std::vector<std::string> read_parameter_names(const Field& table) {
  std::vector<std::string> names;
  for (const Field& parameter : entries_at(table, "params", equations::kMostNames)) {
    if (const auto fault = equations::name_fault(parameter.label())) parameter.fail(*fault);
    read_distribution(parameter, limits::kOwnParameter);
    names.emplace_back(parameter.label());
  }
  return names;
}

void read_firing(const Field& table, equations::CellBuilder& builder) {
  const std::optional<Field> threshold = table.find("threshold");
  for (const std::string_view key : {"reset", "refractory"}) {
    if (!threshold && table.find(key)) table.at(key).fail(fmt::format("{} needs a threshold", key));
  }
  if (threshold) builder.set_threshold(threshold->text());
  if (const auto reset = table.find("reset")) builder.set_reset(reset->text());
  if (const auto refractory = table.find("refractory")) {
    refractory->is_text() ? builder.set_refractory(refractory->text())
                          : builder.set_refractory(refractory->number(limits::kRefractory));
  }
}

std::shared_ptr<const equations::OwnCell> read_own_cell(const Field& table, std::size_t& node_visits) try {
  equations::CellBuilder builder(read_parameter_names(table), table.at("equations").text());
  read_firing(table, builder);
  if (const auto each_step = table.find("each_step")) builder.set_each_step(each_step->text());
  const std::vector<std::string_view> variables = names_of(builder.variables());
  if (const auto initial = table.find("initial")) {
    initial->allow_only(variables, "variable");
    for (std::size_t index = 0; index < variables.size(); ++index) {
      const std::optional<Field> value = initial->find(variables[index]);
      if (value && value->is_text()) builder.set_initial(index, value->text());
      if (value && !value->is_text()) read_distribution(*value, limits::kVoltage);
    }
  }
  std::optional<equations::Method> method;
  if (const auto field = table.find("method"))
    method = static_cast<equations::Method>(field->index_among(equations::kMethods, "method"));
  auto cell = std::make_shared<equations::OwnCell>(builder.finish(method));
  if ((node_visits += builder.node_visits()) > limits::kOwnCellNodeVisits) {
    table.fail(past_limit(limits::kOwnCellNodeVisits,
                          "for the operations that reading all of a model's cells goes through"));
  }
  cell->name = table.at("name").name();
  for (const Field& receptor : entries_at(table, "receptors", equations::kMostReceptors)) {
    if (!limits::is_valid_name(receptor.label()))
      receptor.fail(
          fmt::format("a receptor's name must be 1 to {} letters, digits, _ and -", limits::kNameLength));
    cell->receptors.push_back({std::string(receptor.label()),
                               static_cast<std::uint32_t>(receptor.index_among(variables, "variable"))});
  }
  return cell;
} catch (const equations::TextError& error) {
  fail_in_text(table, "cell", error);
}

}  // namespace

std::vector<Field> entries_at(const Field& table, std::string_view key, std::size_t most) {
  const std::optional<Field> field = table.find(key);
  if (!field) return {};
  std::vector<Field> entries = field->entries();
  if (entries.size() > most)
    field->fail(past_limit(most, fmt::format("entries in a {}'s {}", table.label(), key)));
  return entries;
}

void fail_in_text(const Field& table, std::string_view kind, const equations::TextError& error) {
  std::vector<Field> fields = entries_at(table, "initial", equations::kMostVariables);
  std::ranges::copy(table.entries(), std::back_inserter(fields));
  for (const Field& field : fields) {
    if (!field.is_text() || !equations::lies_in(error.place, field.text())) continue;
    const std::string_view before(field.text().data(), error.place.begin());
    const auto line = static_cast<std::size_t>(std::ranges::count(before, '\n'));
    field.fail_in_line(
        line, fmt::format("in {} \"{}\", line {}, column {} of {}: {}", kind, table.at("name").text(),
                          line + 1, before.size() - before.rfind('\n'), field.label(), error.what()));
  }
  table.fail(error.what());
}

CellReader::CellReader(const std::vector<Field>& tables) {
  for (const Field& table : tables) {
    if (defined_.size() == limits::kOwnCells) table.fail(past_limit(limits::kOwnCells, "cells in a model"));
    const Field name = table.at("name");
    if (std::ranges::count(cell_specs(), name.name(), &CellSpec::name) != 0)
      name.fail(fmt::format("\"{}\" is the name of a built-in cell", name.text()));
    defined_.emplace(name.text(), Defined{table, read_own_cell(table, node_visits_)});
  }
  // The model's own come first, so that the library can grow without changing any model.
  static const toml::table library = parse_toml(equations::library_text(), "the library of cells");
  for (const Field& table : Field(library, "the library").tables("cell"))
    defined_.emplace(table.at("name").text(), Defined{table});
}

std::optional<Field> CellReader::read(const Field& name, std::uint32_t steps, Population& population) {
  const auto found = defined_.find(name.text());
  if (found == defined_.end()) {
    std::vector<std::string_view> known = names_of(cell_specs());
    for (const auto& [other, defined] : defined_) known.push_back(other);
    population.cell = static_cast<Cell>(name.index_among(known, "cell"));
    return std::nullopt;
  }
  auto& [table, cell] = found->second;
  if (!cell) cell = read_own_cell(table, node_visits_);
  // The exact solution has a term for each pair of variables.
  const std::size_t pairs =
      cell->method == equations::Method::kExact ? cell->variables.size() * cell->variables.size() : 0;
  if ((nodes_ += std::max(cell->nodes.size(), pairs)) > limits::kOwnCellNodes)
    name.fail(past_limit(limits::kOwnCellNodes,
                         "operations in a model, where a cell counts once for each population"));
  if (const auto longest = table.find("max_step"); longest &&
                                                   1.0 / steps > longest->number(limits::kPositive) &&
                                                   whole_steps(longest->number(), steps) != 1)
    name.fail(fmt::format("the cell \"{}\" needs a step of at most {} ms", cell->name, longest->number()));
  population.cell = kind_of(*cell);
  population.own = cell;
  return table;
}

Receptors read_receptors(const Field& table, const std::optional<Field>& given, const ModuleSpec& module,
                         const Group& targets) {
  Receptors receptors;
  if (given && given->is_text()) receptors[given->text()] = 1;
  if (given && given->is_table()) {
    for (const Field& factor : given->entries())
      receptors.emplace(factor.label(), factor.number(limits::kAmplitude));
  }
  if (given && receptors.empty()) given->must_be("a name, or factors such as { ampa = 1.0, nmda = 0.5 }");
  if (const auto fault = receptor_fault(receptors, module, targets)) given.value_or(table).fail(*fault);
  return receptors;
}

}  // namespace myelin
