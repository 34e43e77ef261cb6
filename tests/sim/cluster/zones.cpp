// Faults that strike a whole zone, and the checks of what is promised about zones.
#include "sim/cluster/zones.h"

#include "client/reports/diagnosis.h"
#include "sim/cluster/audit.h"
#include "sim/cluster/trial.h"
#include "sim/cluster/violation.h"

namespace myelin::sim {
namespace {

constexpr Nanos kTimeToSpread = 30 * kSecond;

std::vector<NodeId> nodes_left(const Cluster& cluster) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < cluster.nodes(); ++node) {
    if (!cluster.gone(node)) nodes.push_back(node);
  }
  return nodes;
}

std::vector<NodeId> zone_around(const Cluster& cluster, NodeId one) {
  const std::vector<NodeSpec>& specs = cluster.setup().nodes;
  std::vector<NodeId> nodes = nodes_left(cluster);
  std::erase_if(nodes, [&](NodeId node) { return domain_of(specs[node]) != domain_of(specs[one]); });
  return nodes;
}

}  // namespace

void Nemesis::crash_zone() {
  cluster_.note("zone loses power");
  const Nanos duration = random_.chance(0.5) ? a_while() : 2 * kSecond;
  for (const NodeId node : zone_around(cluster_, victim()))
    bring_down(node, true, duration + random_.between(0, 300 * kMillisecond));
}

void Nemesis::isolate_zone() {
  cluster_.note("zone cut off");
  const Nanos duration = a_while();
  const std::vector<NodeId> zone = zone_around(cluster_, victim());
  for (NodeId other = 0; other < cluster_.nodes(); ++other) {
    if (std::ranges::count(zone, other) > 0) continue;
    for (const NodeId node : zone) {
      cut(node, other, duration);
      cut(other, node, duration);
    }
  }
}

Nanos ZoneWatcher::act(Client& client, Nanos now) {
  if (!std::exchange(surveying_, true)) client.cluster().survey(true);
  look(client.cluster());
  return now + 10 * kMillisecond;
}

void ZoneWatcher::look(const ClusterView& view) {
  if (view.health().size() != cluster_.nodes()) return seen_.reset();
  const NodeView& leader = view.nodes()[view.leader()];
  if (seen_ && seen_->answered == leader.answered) return;
  const Progress& progress = leader.status->progress;
  seen_ = {leader.answered, view.placement(),
           diagnose_zones(cluster_.setup(), view.health(), progress, view.members())};
  // Two members in one zone always bring a warning, which is only about the log's last entries.
  const auto is_about_copies = [](const ZoneRisk& risk) {
    return risk.text.find("every copy") != std::string::npos;
  };
  const bool reassures = std::ranges::none_of(seen_->risks, is_about_copies) &&
                         std::ranges::all_of(diagnose(cluster_.setup(), view.health(), progress.saved),
                                             [](const ModuleHealth& module) { return module.thin.empty(); });
  // A false all-clear is most likely the first.
  const bool is_first = !std::exchange(reassured_, reassures);
  if (!reassures || cluster_.degraded != kNoNode || !(is_first || cluster_.random().chance(0.01))) return;
  cluster_.world().after(0, [this, saved = progress.saved] {
    if (cluster_.degraded != kNoNode) return;
    cluster_.note("zones audited after an all-clear");
    Audit(cluster_, Audit::Unit::kZone).check_record(saved);
  });
}

// Seats and holders are as far apart as the nodes allow, and `status` knows.
void Trial::await_spread() {
  const std::vector<NodeSpec>& specs = cluster_.setup().nodes;
  const std::size_t zones = count_domains(specs, nodes_left(cluster_));
  if (!cluster_.scenario().has_zones || zones < 2 || cluster_.machines_left() < 3) return;
  const auto is_spread = [&] {
    const auto& seen = zone_watcher_->seen();
    if (!seen || !operator_.sees_redundancy()) return false;
    for (ModuleId module = 0; module < seen->placement.holders.size(); ++module) {
      if (count_domains(specs, seen->placement.staying(module)) < 2) return false;
    }
    return count_domains(specs, operator_.members()) == std::min<std::size_t>(zones, 3) &&
           seen->risks.size() == (zones == 2 && !cluster_.progress().over() ? 1 : 0);
  };
  cluster_.await("seats and holders in different zones", kTimeToSpread, is_spread);
  Audit audit(cluster_, Audit::Unit::kZone);
  audit.check_saved(false);
  zones == 2 ? audit.check_record(cluster_.history().saved()) : audit.check_archive();
}

// One that has at most one member. Its disks are emptied, and its machines may never come back.
void Trial::lose_zone() {
  Random& random = cluster_.random();
  await_redundancy();
  await_spread();
  const std::vector<NodeId> left = nodes_left(cluster_);
  const std::vector<NodeId> zone = zone_around(cluster_, random.pick(left));
  const auto is_member = [&](NodeId node) { return std::ranges::count(operator_.members(), node) > 0; };
  if (cluster_.degraded != kNoNode || std::ranges::count_if(zone, is_member) > 1) return;
  cluster_.note("zone wiped", zone.front());
  cluster_.degraded = zone.front();
  for (const NodeId node : zone) {
    world()[node].lose_power();
    world()[node].files() = Disk(world());
  }
  // The machines still count as silent, so the operator gives none up.
  world().run_for(random.spread(1, 3000) * kMillisecond);
  if (cluster_.progress().phase == Phase::kRunning && random.chance(0.7)) {
    const Tick goal = cluster_.progress().saved + 4 * kBlockTicks;
    cluster_.await("saving without a zone", kTimeToSpread,
                   [&] { return cluster_.progress().saved >= goal || cluster_.progress().over(); });
  }
  const bool for_good = cluster_.machines_left() >= zone.size() + 3 && random.chance(0.3);
  for (const NodeId node : zone) for_good ? cluster_.destroy(node) : cluster_.start(node);
  await_redundancy();
}

}  // namespace myelin::sim
