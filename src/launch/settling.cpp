#include "launch/settling.h"

#include <algorithm>

#include "launch/interrupts.h"
#include "launch/this_machine.h"

namespace myelin {
namespace {

constexpr Nanos kTimeToTell = 2 * kSecond;
constexpr Nanos kTimeToRepair = 10 * kSecond;
constexpr Nanos kTimeToBeginCopying = 20 * kSecond;  // the repair first has to miss any node that is down
constexpr Nanos kEndCheckGap = 250 * kMillisecond;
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

bool is_unwell(const NodeView& node) {
  return !node.reachable || !node.status || !node.status->trouble.empty();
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

Lack find_lack(Connection& connection, Nanos reading_time, Awaited awaited) {
  survey_now(connection);
  std::int64_t files = -1;
  bool looked_twice = false;
  for (Nanos moved = 0;;
       connection.wait_until([](const ClusterView&) { return impatient(); }, kEndCheckGap)) {
    const ClusterView view = connection.session().change([](Client& client) { return client.cluster(); });
    const Setup& setup = view.setup_with_all_nodes();
    const RecordCheck check = check_record(setup, connection.session(), reading_time);
    Lack lack{check.loss(setup.model)};
    // A chunk may have been written between the listing of a disk and the reading of its log.
    if (!lack.loss.empty() && !std::exchange(looked_twice, true)) continue;
    const bool lacks_snapshots = awaited.snapshots && !check.thin_snapshots.empty();
    if (lacks_snapshots) lack.single_copy = check.thin_snapshots.front();
    // Where all nodes are well, the repair's count is only a moment behind.
    const bool uncounted = check.thin_for_repair && std::ranges::any_of(view.nodes(), is_unwell);
    if (!check.shortages.empty() || check.thin_states || uncounted)
      lack.single_copy = "some saved ticks have only one copy for now; `myelin verify` lists them";
    if (check.files > files) moved = monotonic_now();
    files = std::max(files, check.files);
    const bool waits = lack.loss.empty() ? lacks_snapshots : awaited.lost_parts;
    if (!waits || impatient() || monotonic_now() > moved + kTimeToBeginCopying) return lack;
  }
}

}  // namespace myelin
