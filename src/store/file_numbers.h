#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>

namespace myelin {

// Of a file or folder whose whole name is a number.
inline std::optional<std::uint32_t> number_named(const std::string& name) {
  std::uint32_t number = 0;
  const char* end = name.data() + name.size();
  const auto [stop, error] = std::from_chars(name.data(), end, number);
  return stop == end && error == std::errc() ? std::optional(number) : std::nullopt;
}

}  // namespace myelin
