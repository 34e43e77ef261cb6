#include "client/steps/holder_watch.h"

#include <algorithm>

namespace myelin {
namespace {

constexpr Nanos kUsualHolderWait = 3 * kMillisecond;
constexpr Nanos kHolderSilence = 10 * kMillisecond;

// By the leader's answer to a later question, so neither a long link nor a stall of this client counts.
bool is_lost(const ClusterView& cluster, NodeId node) {
  const NodeView& view = cluster.nodes()[node];
  if (!view.reachable && view.disconnections > 0) return true;
  return cluster.leader() != kNoNode &&
         cluster.nodes()[cluster.leader()].status->request_sent - kHolderSilence >= view.probed;
}

}  // namespace

void HolderWatch::read_health(const ClusterView& cluster) {
  const std::span<const NodeHealth> health = cluster.health();
  if (health.empty()) return;
  std::vector<NodeId> awaited;
  for (ModuleId module = 0; module < cluster.placement().holders.size(); ++module) {
    const Homes holders = cluster.placement().staying(module);
    const auto lacks_step = [&](NodeId node) {
      const auto copy = std::ranges::lower_bound(health[node].copies, module, {}, &CopyStatus::module);
      return copy == health[node].copies.end() || copy->module != module || copy->durable < end_;
    };
    if (std::ranges::all_of(holders, lacks_step)) return;
    // One that computed the step ahead of its input may still be lost before it has reported it.
    awaited.insert(awaited.end(), holders.begin(), holders.end());
  }
  std::ranges::sort(awaited);
  awaited.erase(std::ranges::unique(awaited).begin(), awaited.end());
  awaited_ = std::move(awaited);
}

Nanos HolderWatch::look(ClusterView& cluster, Tick saved, Tick end, Nanos now) {
  // A substitute takes a while to catch up, and no step waits for that either.
  const bool behind = saved < excused_;
  if (std::exchange(end_, end) != end) {
    since_ = now;
    next_look_ = now + (behind ? 0 : kUsualHolderWait);
    awaited_.reset();
  }
  read_health(cluster);
  const auto lost = [&](NodeId node) { return is_lost(cluster, node); };
  if (awaited_ && (behind || std::ranges::any_of(*awaited_, lost))) {
    excused_ = end;
    cluster.look_at_health(*awaited_);  // they may be back
    return kNever;
  }
  if (now < next_look_) return next_look_;
  cluster.look_at_health(awaited_.value_or(std::vector<NodeId>()));
  next_look_ = now + std::max(kMillisecond, (now - since_) / 4);
  return now;
}

}  // namespace myelin
