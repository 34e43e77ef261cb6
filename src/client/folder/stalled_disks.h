#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

namespace myelin {

// What a command says when it cannot do without nodes whose disks hang.
inline std::string waiting_for_disks(const std::vector<std::string>& nodes) {
  return fmt::format("waiting for disks that do not answer: {}", fmt::join(nodes, ", "));
}

}  // namespace myelin
