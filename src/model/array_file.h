// Numbers that a model keeps beside its TOML: { file = "v.npy" }, perhaps with range = [start, stop].
#pragma once

#include <functional>

#include "model/npy_file.h"
#include "model/toml_field.h"

namespace myelin {

class ArrayFile {
 public:
  static bool is_named_by(const Field& field) { return field.is_table() && field.find("file"); }
  explicit ArrayFile(const Field& table);
  // A matrix, which may also be stored flat, row by row.
  ArrayFile(const Field& table, std::size_t rows, std::size_t columns);

  std::size_t size() const { return (stop_ - start_) * columns_; }
  // Fails with the wanted size, such as "3, one for each neuron".
  [[noreturn]] void size_must_be(std::string_view wanted) const;
  // Passes each number and its index, as if the model file held it. If it fails, the message has its place.
  void for_each(const std::function<void(std::size_t, const Field&)>& take) const;

 private:
  void read_range();
  std::vector<double> read_rows(std::size_t first, std::size_t count) const;

  Field table_;
  NpyFile file_;
  std::size_t columns_ = 1;
  std::size_t start_ = 0;  // in rows
  std::size_t stop_ = 0;
};

// Before any is read, refuses files that are more in all than a model can hold.
void check_array_sizes(const std::vector<Field>& modules);

}  // namespace myelin
