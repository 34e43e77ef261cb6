#include "launch/settling.h"

#include <algorithm>

#include "client/reports/diagnosis.h"
#include "launch/interrupts.h"
#include "launch/this_machine.h"

namespace myelin {
namespace {

constexpr Nanos kTimeToTell = 2 * kSecond;
constexpr Nanos kTimeToRepair = 10 * kSecond;
constexpr Nanos kRepairStall = 2 * kSecond;

void survey_now(Connection& connection) {
  connection.with_client([](Client& client) {
    client.cluster().survey(false);
    client.cluster().survey(true);
  });
}

std::int64_t total_gap(const ClusterView& view) {
  const std::span<const NodeHealth> health = view.health();
  std::int64_t gap = 0;
  // A node that came back empty has no gap to report until it has a tail.
  for (ModuleId module = 0; module < view.placement().holders.size(); ++module) {
    for (const Holder& holder : std::span(view.placement().holders[module]).first(2)) {
      const std::vector<CopyStatus>& copies = health[holder.node].copies;
      const auto copy = std::ranges::find(copies, module, &CopyStatus::module);
      gap += std::max<Tick>(view.progress().saved - (copy == copies.end() ? 0 : copy->durable), 0);
    }
  }
  for (const NodeHealth& node : health) {
    if (!node.up) continue;
    gap += node.log_gap;
    for (const CopyStatus& copy : node.copies)
      gap += std::max<Tick>(copy.gap_to - copy.gap_from, 0) + copy.lists_lacking;
  }
  return gap;
}

}  // namespace

void await_all_told(Connection& connection) {
  survey_now(connection);
  const auto all_told = [](const ClusterView& view) {
    const auto told = [&](const NodeView& node) {
      if (!node.reachable || !node.status || node.status->role == msg::Status::Role::kArchive) return true;
      if (node.status->role == msg::Status::Role::kStranger && !node.status->replica.silent()) return true;
      return node.status->progress.over() && node.status->progress.clock == view.progress().clock;
    };
    return impatient() || std::ranges::all_of(view.nodes(), told);
  };
  connection.wait_until(all_told, kTimeToTell);
}

void await_repairs(Connection& connection) {
  survey_now(connection);
  std::optional<std::int64_t> least;
  Nanos shrank = monotonic_now();
  const auto done = [&](const ClusterView& view) {
    if (!view.health().empty() && (!least || total_gap(view) < least)) {
      least = total_gap(view);
      shrank = monotonic_now();
    }
    return least == 0 || impatient() || monotonic_now() - shrank > kRepairStall;
  };
  connection.wait_until(done, kTimeToRepair);
}

bool short_of_copies(Connection& connection) {
  survey_now(connection);
  bool is_short = false;
  const auto counted = [&](const ClusterView& view) {
    if (view.health().empty()) return impatient();
    std::vector<NodeHealth> health(view.health().begin(), view.health().end());
    // The leader takes a while to miss a node.
    for (NodeId node = 0; node < health.size(); ++node) {
      if (!view.nodes()[node].reachable && view.nodes()[node].disconnections > 0) health[node].up = false;
    }
    const auto thin = [](const ModuleHealth& module) { return !module.thin.empty(); };
    const auto has_log = [&](NodeId node) { return health[node].up && health[node].log_gap == 0; };
    is_short =
        std::ranges::any_of(diagnose(view.setup_with_all_nodes(), health, view.progress().saved), thin) ||
        std::ranges::count_if(view.members(), has_log) < 2;
    return true;
  };
  connection.wait_until(counted, kTimeToTell);
  return is_short;
}

}  // namespace myelin
