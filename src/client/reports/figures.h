// How figures are given to users.
#pragma once

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/types.h"

namespace myelin {

inline double to_seconds(Nanos duration) { return static_cast<double>(duration) / kSecond; }

inline double to_hundredths(double number) { return std::round(number * 100) / 100; }
inline double to_percent(double share) { return to_hundredths(share * 100); }

// On one line, unless it is indented. A path need not be UTF-8, so bytes that are not are replaced.
inline std::string json_text(const nlohmann::ordered_json& json, int indent = -1) {
  return json.dump(indent, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

}  // namespace myelin
