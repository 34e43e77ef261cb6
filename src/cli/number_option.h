// Options that take a number. CLI11's own would read 010 as octal, and -1 as the greatest unsigned number.
#pragma once

#include <fmt/format.h>

#include <CLI/App.hpp>

#include "base/errors.h"
#include "base/text.h"
#include "model/wording.h"

namespace myelin {

// Throws InputError.
template <class Number>
Number number_within(const std::string& option, std::string_view text, Number least, Number most) {
  const std::optional<Number> value = parse_number<Number>(text);
  if (value && *value >= least && *value <= most) return *value;
  throw InputError(fmt::format("{} must be a {} from {} to {}, not {}", option,
                               std::is_integral_v<Number> ? "whole number" : "number", least, most,
                               in_quotes(text)));
}

// `target` must outlive the parse.
template <class Number, class Target>
CLI::Option* add_number(CLI::App& command, const std::string& option, Target& target, Number least,
                        Number most, const std::string& help) {
  const auto store = [=, &target](const std::string& text) {
    target = number_within(option, text, least, most);
  };
  return command.add_option_function<std::string>(option, store, help)->type_name("N");
}

}  // namespace myelin
