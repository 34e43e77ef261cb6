// The nodes that keep the input log.
#pragma once

#include <algorithm>

#include "base/errors.h"
#include "base/types.h"

namespace myelin {

inline constexpr std::size_t kMembers = 3;

// Throws DecodeError unless they are that many different nodes below `nodes`.
inline void check_members(const std::vector<NodeId>& members, std::size_t nodes) {
  MYELIN_WELL_FORMED(members.size() == kMembers);
  for (const NodeId node : members)
    MYELIN_WELL_FORMED(node < nodes && std::ranges::count(members, node) == 1);
}

}  // namespace myelin
