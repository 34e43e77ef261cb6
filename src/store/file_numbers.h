#pragma once

#include <charconv>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "platform/files.h"

namespace myelin {

// Of a file or folder whose whole name is a number.
inline std::optional<std::uint32_t> number_named(const std::string& name) {
  std::uint32_t number = 0;
  const char* end = name.data() + name.size();
  const auto [stop, error] = std::from_chars(name.data(), end, number);
  return stop == end && error == std::errc() ? std::optional(number) : std::nullopt;
}

// The names in a folder that are numbers.
inline std::map<std::uint32_t, std::string> numbered_in(Files& files, const std::string& folder) {
  std::map<std::uint32_t, std::string> names;
  for (const std::string& name : files.list(folder)) {
    if (const auto number = number_named(name)) names[*number] = name;
  }
  return names;
}

}  // namespace myelin
