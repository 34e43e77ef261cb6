#include "client/inputs/leader_plea.h"

namespace myelin {
namespace {

// A connection that has merely broken is made again in less.
constexpr Nanos kUnreachedTime = 2 * kSecond;
constexpr Nanos kPleaGap = 500 * kMillisecond;

bool is_out_of_reach(const ClusterView& cluster, NodeId node, Nanos now) {
  if (node >= cluster.nodes().size()) return true;
  const NodeView& view = cluster.nodes()[node];
  return !view.reachable && view.disconnections > 0 && now >= view.answered + kUnreachedTime;
}

}  // namespace

void LeaderPlea::poll(const ClusterView& cluster, Outbox& out) {
  if (cluster.leader() != kNoNode || cluster.ended() || out.now < next_) return;
  for (const NodeId member : cluster.members()) {
    const NodeView& view = cluster.nodes()[member];
    if (!view.reachable || !view.status || view.status->leader == kNoNode) continue;
    if (!is_out_of_reach(cluster, view.status->leader, out.now)) continue;
    out.send(member, msg::HandOver{cluster.in_run(view.status->leader)});
    next_ = out.now + kPleaGap;
  }
}

}  // namespace myelin
