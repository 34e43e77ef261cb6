// What a launch template passes to `myelin launched` on a node's machine. It all goes through standard
// input, so no shell reads any of it, the key is on no command line, and that machine needs no files.
#pragma once

#include "client/cluster_file.h"

namespace myelin {

inline constexpr const char* kLaunchedCommand = "launched";

struct LaunchOrder {
  enum class Kind : std::uint8_t { kStart, kStop };
  Kind kind = Kind::kStart;
  std::vector<NodeSpec> nodes;
  Bytes key;
  std::string name;
  std::string data;
  MYELIN_FIELDS(kind, nodes, key, name, data)
};

Bytes encode_order(const LaunchOrder& order);

// Serves as the node until it is told to end, or ends the node that an earlier order started with that data
// folder. Throws InputError and RunError.
void obey_order();

}  // namespace myelin
