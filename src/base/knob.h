#pragma once

#include <cstdlib>

namespace myelin {

// For timing variants side by side.
inline double knob(const char* name, double usual) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::strtod(value, nullptr) : usual;
}

}  // namespace myelin
