#include "client/repair/leaving_nodes.h"

namespace myelin {

std::vector<NodeId> LeavingNodes::staying(const std::vector<NodeId>& have, const Name& what) {
  std::vector<NodeId> stay = have;
  if (std::erase_if(stay, [&](NodeId node) { return contains(node); }) == 0) return stay;
  const bool loses_a_zone = !domains_.sole_zone(stay).empty() && domains_.sole_zone(have).empty();
  if (loses_a_zone || !domains_.on_two_machines(stay)) rely_on(have, what);
  return stay;
}

void LeavingNodes::rely_on(const std::vector<NodeId>& have, const Name& what) {
  for (const NodeId node : have) {
    if (contains(node) && relied_on_[node].count++ == 0) relied_on_[node].first = what();
  }
}

}  // namespace myelin
