#pragma once

#include "protocol/run_context.h"

namespace myelin {

// By module: the names of the two holders that stay, on whose word this node may let an archived chunk go.
// None while it is a third, which may be about to take over.
inline std::vector<std::vector<std::string>> chunk_keepers(const RunContext& context) {
  std::vector<std::vector<std::string>> names(context.placement.holders.size());
  for (ModuleId module = 0; module < names.size(); ++module) {
    const std::vector<NodeId> staying = context.placement.staying(module);
    if (context.placement.find(module, context.self) != nullptr &&
        std::ranges::count(staying, context.self) == 0)
      continue;
    for (const NodeId node : staying) names[module].push_back(context.run->nodes[node].name);
  }
  return names;
}

}  // namespace myelin
