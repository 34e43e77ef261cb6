#include "model/array_file.h"

#include <fmt/format.h>

#include <cmath>
#include <fstream>

#include "base/errors.h"
#include "model/wording.h"

namespace myelin {
namespace {

constexpr const char* kHowToWriteArrays = R"(write it as array.astype("<f8").tofile(name) does)";

}  // namespace

ArrayFile::ArrayFile(const Field& table) : table_(table) {
  table.allow_only({"file", "range"}, "key of an array file");
  const std::filesystem::path path = table.at("file").path();
  if (path.extension() == ".npy") fail(fmt::format("has NumPy's header: {}", kHowToWriteArrays));
  std::error_code error;
  const std::uintmax_t bytes = std::filesystem::file_size(path, error);
  if (error) fail("cannot be read: " + error.message());
  if (bytes % sizeof(double) != 0) fail(fmt::format("is not made of 8-byte numbers: {}", kHowToWriteArrays));
  stop_ = bytes / sizeof(double);
  if (const auto range = table.find("range")) {
    const std::vector<Field> ends = range->items("[start, stop]", 2);
    start_ = ends[0].called("the start of range in this file").whole(0, stop_);
    stop_ = ends[1].called("the stop of range in this file").whole(start_, stop_);
  }
}

void ArrayFile::fail(std::string_view cause) const {
  table_.fail(fmt::format("the array file {} {}", in_quotes(table_.at("file").text()), cause));
}

void ArrayFile::size_must_be(std::string_view wanted) const {
  table_.fail(fmt::format("{} must be {}, not {} numbers of 8 bytes", table_.label(), wanted, size()));
}

void ArrayFile::for_each(const std::function<void(std::size_t, const Field&)>& take) const {
  constexpr std::size_t kNumbersAtOnce = 8192;
  std::ifstream in(table_.at("file").path(), std::ios::binary);
  in.seekg(start_ * sizeof(double));
  toml::value<double> number;
  const Field field(number, table_.label());
  std::vector<double> block;
  double largest = 0;
  for (std::size_t index = 0; index < size();) {
    block.resize(std::min(kNumbersAtOnce, size() - index));
    if (!in.read(reinterpret_cast<char*>(block.data()), block.size() * sizeof(double)))
      fail(in.eof() ? "was cut short" : "cannot be read: " + std::generic_category().message(errno));
    for (const double value : block) {
      largest = std::max(largest, std::abs(value));
      try {
        number = value;
        take(index, field);
      } catch (const InputError& error) {
        table_.fail(fmt::format("{}, at index {} of the array", error.what(), index));
      }
      ++index;
    }
  }
  // The bytes of positive integers read as such numbers.
  if (std::fpclassify(largest) == FP_SUBNORMAL)
    fail(fmt::format("seems to hold integers: {}", kHowToWriteArrays));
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
