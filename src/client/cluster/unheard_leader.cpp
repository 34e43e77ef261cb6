#include "client/cluster/unheard_leader.h"

#include <algorithm>

#include "control/input_log/log_spread.h"

namespace myelin {
namespace {

constexpr Nanos kRecentAnswer = 3 * kSecond;

NodeId leader_named_by(int followers, const ClusterView& cluster, Nanos now) {
  if (cluster.leader() != kNoNode || cluster.stored()) return kNoNode;
  for (const NodeId leader : cluster.members()) {
    const auto follows = [&](NodeId member) {
      const NodeView& node = cluster.nodes()[member];
      return member != leader && node.reachable && node.status && node.answered > now - kRecentAnswer &&
             node.status->replica.voting && node.status->leader == leader;
    };
    if (std::ranges::count_if(cluster.members(), follows) >= followers) return leader;
  }
  return kNoNode;
}

}  // namespace

NodeId unheard_leader(const ClusterView& cluster, Nanos now) { return leader_named_by(2, cluster, now); }

bool has_unheard_leader(const ClusterView& cluster, Nanos now) {
  if (unheard_leader(cluster, now) != kNoNode) return true;
  // One that answers, and does not lead, has restarted since.
  const NodeId leader = leader_named_by(1, cluster, now);
  return leader != kNoNode && !(cluster.nodes()[leader].reachable && cluster.nodes()[leader].status &&
                                cluster.nodes()[leader].answered > now - kRecentAnswer);
}

bool may_await_third_member(const ClusterView& cluster, Nanos now) {
  const NodeId leader = cluster.leader() != kNoNode ? cluster.leader() : leader_named_by(1, cluster, now);
  if (leader == kNoNode) return false;
  const NodeView& node = cluster.nodes()[leader];
  return node.reachable && node.status && node.answered > now - kRecentAnswer &&
         node.status->leader == leader &&
         std::ranges::max(cluster.members()) < cluster.setup().nodes.size() &&
         lone_member(FailureDomains(cluster.setup().nodes), cluster.members()) != kNoNode;
}

NodeId silent_leader(const ClusterView& cluster, Nanos now) {
  constexpr Nanos kSilence = 100 * kMillisecond;
  const NodeId leader = cluster.leader();
  if (leader == kNoNode) return unheard_leader(cluster, now);
  return cluster.last_contact() > cluster.nodes()[leader].sign_of_life() + kSilence ? leader : kNoNode;
}

bool any_has_clock(const ClusterView& cluster) {
  const std::uint64_t clock = cluster.progress().clock;
  return clock != 0 && std::ranges::any_of(cluster.nodes(), [&](const NodeView& node) {
           return node.reachable && node.status && node.status->reading.clock == clock;
         });
}

bool is_clocked(const ClusterView& cluster, Nanos now) {
  return cluster.clocked() || (has_unheard_leader(cluster, now) && any_has_clock(cluster));
}

}  // namespace myelin
