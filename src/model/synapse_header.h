// The ways in which spreadsheets, NumPy and PyNN begin a synapse file.
#pragma once

#include <array>
#include <string>

namespace myelin {

inline constexpr std::array<std::string_view, 4> kColumnNames = {"source", "target", "weight", "delay"};

struct Dialect {
  char delimiter = ',';  // a space stands for any run of spaces and tabs
  bool has_header = true;
  bool may_number_columns = false;  // its first row is 0 1 2 3, as pandas heads columns without names
};

// Takes the start of a file, and leaves its header as the first row, with the delimiter of the other rows.
// Every line keeps its number.
Dialect normalize_header(std::string& text);

}  // namespace myelin
