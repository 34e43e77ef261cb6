#include "model/read_connectome.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "model/array_file.h"
#include "model/wording.h"

namespace myelin {
namespace {

// The rows or the columns.
struct Axis {
  std::vector<std::string> names;
  std::vector<Group> groups;
};

Axis read_axis(const Field& field, GroupReader& groups, Group (GroupReader::*read)(const Field&)) {
  Axis axis;
  const auto add = [&](const Field& name) {
    axis.groups.push_back((groups.*read)(name));
    axis.names.push_back(name.text());
  };
  if (!field.is_text() || !field.text().starts_with('*')) {
    for (const Field& name : field.items(R"(an array of groups, or "*" or "*.population" for every module)"))
      add(name);
    return axis;
  }
  for (const ModuleSpec& module : groups.modules()) {
    const toml::value<std::string> name(module.name + field.text().substr(1));
    try {
      add(Field(name, field.label()));
    } catch (const InputError& error) {
      field.fail(error.what());
    }
  }
  return axis;
}

bool is_matrix(const Field& field) {
  if (!field.is_array()) return ArrayFile::is_named_by(field);
  const std::vector<Field> rows = field.items("");
  return !rows.empty() && rows[0].is_array() && !is_matrix(rows[0]);  // or it is a distribution's pair
}

// Row by row.
std::vector<double> read_matrix(const Field& field, std::size_t rows, std::size_t columns) {
  std::vector<double> numbers;
  if (!field.is_array()) {
    ArrayFile(field, rows, columns).for_each([&](std::size_t /*index*/, const Field& number) {
      numbers.push_back(number.number());
    });
    return numbers;
  }
  for (const Field& row : field.items(fmt::format("{} rows, one for each group of from", rows), rows)) {
    const std::string shape = fmt::format("{} numbers, one for each group of to", columns);
    for (const Field& number : row.called("a row of a matrix").items(shape, columns))
      numbers.push_back(number.number());
  }
  return numbers;
}

// A connectome's table as that of one pair's projection, with a number in place of each matrix.
class PairTable {
 public:
  PairTable(const Field& table, std::size_t rows, std::size_t columns)
      : rows_(rows), columns_(columns), table_(*table.node().as_table()) {
    table_.erase("from");
    table_.erase("to");
    for (const std::string_view key : {"connect", "weight", "delay"}) {
      replace_matrices(table.at(key), table_.at(key),
                       [&] { return &table_.insert_or_assign(key, 0.0).first->second; });
      if (deciding_ == 0) deciding_ = matrices_.size();
    }
  }

  bool links(std::size_t pair) const {
    const auto has = [&](const Matrix& matrix) { return matrix.numbers[pair] != 0; };
    return matrices_.empty() || std::ranges::any_of(std::span(matrices_).first(deciding_), has);
  }

  Field of(std::size_t pair) {
    for (const Matrix& matrix : matrices_) *matrix.place = matrix.numbers[pair];
    return {table_, "connectome"};
  }

 private:
  struct Matrix {
    std::vector<double> numbers;
    toml::value<double>* place;
  };

  // `copy` is the field's. `make_number` puts a number in its place, and returns that.
  void replace_matrices(const Field& field, toml::node& copy,
                        const std::function<toml::node*()>& make_number) {
    if (is_matrix(field)) {
      matrices_.push_back({read_matrix(field, rows_, columns_), make_number()->as_floating_point()});
    } else if (toml::table* const table = copy.as_table()) {
      for (const Field& entry : field.entries()) {
        replace_matrices(entry, table->at(entry.label()),
                         [&] { return &table->insert_or_assign(entry.label(), 0.0).first->second; });
      }
    } else if (toml::array* const array = copy.as_array()) {
      for (std::ptrdiff_t index = 0; const Field& item : field.items("")) {
        replace_matrices(item, (*array)[index],
                         [&] { return &*array->replace(array->cbegin() + index, 0.0); });
        ++index;
      }
    }
  }

  std::size_t rows_;
  std::size_t columns_;
  toml::table table_;
  std::vector<Matrix> matrices_;
  std::size_t deciding_ = 0;  // the first so many, which are those of the first key that has any
};

}  // namespace

void read_connectome(const Field& table, GroupReader& groups, const AddProjection& add) {
  table.allow_only({"from", "to", "connect", "weight", "delay", "plasticity", "receptor"}, "connectome key");
  const Field connect = table.at("connect");
  if (connect.is_table() && (connect.find("list") || connect.find("file")))
    connect.fail("a connectome takes a rule, such as { fixed_indegree = MATRIX }, and no list of synapses");
  if (connect.is_table() && connect.find("convolution"))
    connect.fail("a convolution joins two populations: make it a projection");
  const Axis from = read_axis(table.at("from"), groups, &GroupReader::read);
  const Axis to = read_axis(table.at("to"), groups, &GroupReader::read_targets);
  if (from.groups.size() * to.groups.size() > limits::kMatrixEntries)
    table.fail(past_limit(limits::kMatrixEntries, "entries in a matrix"));

  PairTable pairs(table, from.groups.size(), to.groups.size());
  bool links_any = false;
  for (std::size_t row = 0, pair = 0; row < from.groups.size(); ++row) {
    for (std::size_t column = 0; column < to.groups.size(); ++column, ++pair) {
      if (!pairs.links(pair)) continue;
      links_any = true;
      try {
        add(pairs.of(pair), from.groups[row], to.groups[column]);
      } catch (const InputError& error) {
        table.fail(fmt::format("from {} to {}: {}", in_quotes(from.names[row]), in_quotes(to.names[column]),
                               error.what()));
      }
    }
  }
  if (!links_any) table.fail("this connectome links no pair");
}

}  // namespace myelin
