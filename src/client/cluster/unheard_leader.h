#pragma once

#include "client/cluster/cluster_view.h"

namespace myelin {

// The leader that does not answer this client, but that both other members follow; or kNoNode. They vote, so
// they would replace a dead one.
NodeId unheard_leader(const ClusterView& cluster, Nanos now);
// One follower shows as much, except for a moment after the leader has died.
bool has_unheard_leader(const ClusterView& cluster, Nanos now);
// The members are in two zones, and one that answers is elected. It decides nothing until the third member
// has synced, however long that takes, and another leader would only begin that wait again.
bool may_await_third_member(const ClusterView& cluster, Nanos now);
// The unheard leader, or the leader that has just fallen silent while others answer.
NodeId silent_leader(const ClusterView& cluster, Nanos now);
// Some node that answers still has the run's clock.
bool any_has_clock(const ClusterView& cluster);
// The run has a leader and its clock, whether or not this client hears that leader.
bool is_clocked(const ClusterView& cluster, Nanos now);

}  // namespace myelin
