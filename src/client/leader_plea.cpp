#include "client/leader_plea.h"

namespace myelin {
namespace {

// A connection that has merely broken is made again in less.
constexpr Nanos kUnreachedTime = 2 * kSecond;
constexpr Nanos kPleaGap = 500 * kMillisecond;

}  // namespace

void LeaderPlea::poll(const ClusterView& cluster, Outbox& out) {
  if (cluster.leader() != kNoNode || cluster.ended() || out.now < next_) return;
  for (const NodeId member : cluster.members()) {
    const NodeView& view = cluster.nodes()[member];
    if (!view.reachable || !view.status || view.status->leader == kNoNode) continue;
    const NodeView& leader = cluster.nodes()[view.status->leader];
    if (leader.reachable || leader.disconnections == 0 || out.now < leader.answered + kUnreachedTime)
      continue;
    out.send(member, msg::HandOver{view.status->leader});
    next_ = out.now + kPleaGap;
  }
}

}  // namespace myelin
