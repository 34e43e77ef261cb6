#pragma once

#include <charconv>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "platform/files.h"

namespace myelin {

// Of a file or folder whose whole name is a number.
template <class Number = std::uint32_t>
std::optional<Number> number_named(const std::string& name) {
  Number number = 0;
  const char* end = name.data() + name.size();
  const auto [stop, error] = std::from_chars(name.data(), end, number);
  return stop == end && error == std::errc() ? std::optional(number) : std::nullopt;
}

// The names in a folder that are numbers.
template <class Number = std::uint32_t>
std::map<Number, std::string> numbered_in(Files& files, const std::string& folder) {
  std::map<Number, std::string> names;
  for (const std::string& name : files.list(folder)) {
    if (const auto number = number_named<Number>(name)) names[*number] = name;
  }
  return names;
}

}  // namespace myelin
