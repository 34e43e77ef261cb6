// What a launch template passes to `myelin launched` on a node's machine. It all goes through standard
// input, so no shell reads any of it, and that machine needs no files.
#pragma once

#include "launch/key_handover.h"

namespace myelin {

inline constexpr const char* kLaunchedCommand = "launched";
inline constexpr Nanos kLaunchPatience = 30 * kSecond;

struct LaunchOrder {
  enum class Kind : std::uint8_t { kStart, kStop };
  Kind kind = Kind::kStart;
  std::vector<NodeSpec> nodes;
  KeyTicket ticket;
  std::string name;
  std::string data;
  std::int32_t pid = 0;  // of the node to end, if it has answered: its log may be gone
  MYELIN_FIELDS(kind, nodes, ticket, name, data, pid)
};

Bytes encode_order(const LaunchOrder& order);

// Serves as the node until it is told to end, or ends the node that an earlier order started with that data
// folder. Throws InputError and RunError.
void obey_order();

}  // namespace myelin
