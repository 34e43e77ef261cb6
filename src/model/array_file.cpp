#include "model/array_file.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/errors.h"
#include "model/wording.h"

namespace myelin {
namespace {

auto naming_array_file(const Field& table, const auto& read) {
  const std::filesystem::path path = table.at("file").path();
  try {
    return read(path);
  } catch (const InputError& error) {
    table.fail(fmt::format("the array file {} {}", in_quotes(table.at("file").text()), error.what()));
  }
}

}  // namespace

ArrayFile::ArrayFile(const Field& table)
    : table_(table), file_(naming_array_file(table, [](const auto& path) { return NpyFile(path); })) {
  const std::vector<std::size_t>& shape = file_.header().shape;
  const bool of_pairs = table.label() == "spike_ticks";
  if (of_pairs && shape.size() == 2 && shape[1] == 2) {
    columns_ = 2;
  } else if (std::ranges::count(shape, file_.size()) == 0) {
    table.fail(fmt::format("{} must be {}, not one of shape ({})", table.label(),
                           of_pairs ? "an array with a neuron and a tick in each row" : "a flat array",
                           fmt::join(shape, ", ")));
  }
  read_range();
}

ArrayFile::ArrayFile(const Field& table, std::size_t rows, std::size_t columns)
    : table_(table), file_(naming_array_file(table, [](const auto& path) { return NpyFile(path); })) {
  const std::vector<std::size_t>& shape = file_.header().shape;
  if (shape.size() != 1) columns_ = columns;
  const std::string wanted =
      fmt::format("a matrix of {} rows, for from, and {} columns, for to", rows, columns);
  if (shape.size() != 1 && shape != std::vector{rows, columns})
    table.fail(
        fmt::format("{} must be {}, not one of shape ({})", table.label(), wanted, fmt::join(shape, ", ")));
  read_range();
  if (size() != rows * columns) size_must_be(wanted);
}

void ArrayFile::read_range() {
  table_.allow_only({"file", "range"}, "key of an array file");
  stop_ = file_.size() / std::max<std::size_t>(columns_, 1);
  if (const auto range = table_.find("range")) {
    const std::vector<Field> ends = range->items("[start, stop]", 2);
    start_ = ends[0].called("the start of range in this file").whole(0, stop_);
    stop_ = ends[1].called("the stop of range in this file").whole(start_, stop_);
  }
}

void ArrayFile::size_must_be(std::string_view wanted) const {
  table_.fail(fmt::format("{} must be {}, not {} numbers", table_.label(), wanted, size()));
}

std::vector<double> ArrayFile::read_rows(std::size_t first, std::size_t count) const {
  std::vector<double> numbers(count * columns_);
  if (!file_.header().by_columns) {
    file_.read(first * columns_, numbers);
    return numbers;
  }
  std::vector<double> part(count);
  for (std::size_t column = 0; column < columns_; ++column) {
    file_.read(column * (file_.size() / columns_) + first, part);
    for (std::size_t row = 0; row < count; ++row) numbers[row * columns_ + column] = part[row];
  }
  return numbers;
}

void ArrayFile::for_each(const std::function<void(std::size_t, const Field&)>& take) const {
  constexpr std::size_t kRowsAtOnce = 8192;
  toml::value<double> number;
  const Field field(number, table_.label());
  std::size_t index = 0;
  for (std::size_t row = start_; row < stop_; row += kRowsAtOnce) {
    const auto read = [&](const auto&) { return read_rows(row, std::min(+kRowsAtOnce, stop_ - row)); };
    for (const double value : naming_array_file(table_, read)) {
      try {
        number = value;
        take(index, field);
      } catch (const InputError& error) {
        table_.fail(fmt::format("{}, at index {} of the array", error.what(), index));
      }
      ++index;
    }
  }
}

void check_array_sizes(const std::vector<Field>& modules) {
  std::size_t values = 0;
  const auto count = [&](const std::optional<Field>& table) {
    for (const Field& entry : table ? table->entries() : std::vector<Field>()) {
      if (!ArrayFile::is_named_by(entry)) continue;
      values += ArrayFile(entry).size() / (entry.label() == "spike_ticks" ? 2 : 1);
      if (values > limits::kArrayValues)
        entry.fail(past_limit(limits::kArrayValues, "values and spikes in a model's arrays"));
    }
  };
  for (const Field& module : modules) {
    for (const Field& population : module.tables("population")) {
      count(population.find("params"));
      count(population.find("initial"));
    }
  }
}

}  // namespace myelin
