// The ways in which spreadsheets, NumPy and PyNN begin a synapse file.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace myelin {

inline constexpr std::array<std::string_view, 4> kColumnNames = {"source", "target", "weight", "delay"};

// What follows the columns in PyNN's header, which by itself does not tell the receptor.
enum class PynnRemark : std::uint8_t { kNone, kExcitatory, kInhibitory };

struct Dialect {
  char delimiter = ',';  // a space stands for any run of spaces and tabs
  bool has_header = true;
  bool may_number_columns = false;        // its first row is 0 1 2 3, as pandas heads columns without names
  bool may_have_index = false;            // pandas' unnamed one, beside an empty cell that spaces do not show
  std::optional<PynnRemark> remark = {};  // if it has PyNN's header
  std::vector<std::string> pynn_header = {};  // its words, if it has one
  std::vector<std::string> names = {kColumnNames.begin(), kColumnNames.end()};
};

// Takes the start of a file, and leaves its header as the first row, with the delimiter of the other rows.
// Every line keeps its number.
Dialect normalize_header(std::string& text);

// Where a header in a comment stands that is not the dialect's, as when files have been joined, or npos.
std::size_t find_other_header(std::string_view text, const Dialect& dialect);

}  // namespace myelin
