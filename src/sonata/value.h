#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <string>
#include <variant>

#include "base/text.h"
#include "model/wording.h"

namespace myelin::sonata {

// What a CSV, HDF5 or JSON file has for one attribute. True and false are 1 and 0.
struct Value : std::variant<std::monostate, double, std::string> {
  using variant::variant;

  // As a CSV file means it.
  static Value from_text(std::string_view text) {
    if (text == "True" || text == "TRUE" || text == "true") return 1.0;
    if (text == "False" || text == "FALSE" || text == "false") return 0.0;
    const std::optional<double> number = parse_number<double>(text);
    return number && std::isfinite(*number) ? Value(*number) : Value(std::string(text));
  }

  bool given() const { return index() != 0; }
  // NaN for text.
  double number_or(double otherwise) const {
    const double* number = std::get_if<double>(this);
    if (number != nullptr) return *number;
    return given() ? NAN : otherwise;
  }
  bool is_among(std::initializer_list<std::string_view> texts) const {
    const std::string* text = std::get_if<std::string>(this);
    return text != nullptr && std::ranges::count(texts, *text) != 0;
  }
  // For a message.
  std::string shown() const {
    if (const std::string* text = std::get_if<std::string>(this)) return in_quotes(*text);
    return given() ? fmt::to_string(number_or(0)) : "NULL";
  }
};

}  // namespace myelin::sonata
