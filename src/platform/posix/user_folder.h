#pragma once

#include <cstdlib>
#include <filesystem>

namespace myelin {

// Myelin's folder in the one that an XDG variable names, or else under `in_home`. Empty without a home.
inline std::filesystem::path user_folder(const char* variable, const char* in_home) {
  const auto absolute = [](const char* name) {
    const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets any
    return std::filesystem::path(value != nullptr && *value == '/' ? value : "");
  };
  if (const auto named = absolute(variable); !named.empty()) return named / "myelin";
  const auto home = absolute("HOME");
  return home.empty() ? home : home / in_home / "myelin";
}

}  // namespace myelin
