#include "control/founding/lone_seed.h"

#include <utility>

namespace myelin {

std::string_view indispensable_seed(std::vector<Replica> nodes) {
  const Quorum quorum = find_quorum(nodes, {});
  if (quorum.generation == 0 || quorum.newest.state == nullptr || quorum.newest.state->had_a_leader())
    return {};
  const ReplicaState emptied{ReplicaState::Log::kNone};
  for (Replica& replica : nodes) {
    if (!replica.state->has_log() || replica.state->generation != quorum.generation) continue;
    const ReplicaState* seed = std::exchange(replica.state, &emptied);
    if (!find_quorum(nodes, {}).doubt.empty()) return replica.node;
    replica.state = seed;
  }
  return {};
}

}  // namespace myelin
