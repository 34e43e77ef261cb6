#include "launch/settling.h"

#include <algorithm>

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

std::int64_t total_gap(std::span<const NodeHealth> health) {
  std::int64_t gap = 0;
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
      return node.status->progress.over() && node.status->progress.clock == view.progress().clock;
    };
    return impatient() || std::ranges::all_of(view.nodes(), told);
  };
  connection.wait_until(all_told, kTimeToTell);
}

bool await_repairs(Connection& connection) {
  survey_now(connection);
  std::optional<std::int64_t> least;
  Nanos shrank = monotonic_now();
  const auto done = [&](const ClusterView& view) {
    const std::int64_t gap = total_gap(view.health());
    if (!view.health().empty() && (!least || gap < least)) {
      least = gap;
      shrank = monotonic_now();
    }
    return least == 0 || impatient() || monotonic_now() - shrank > kRepairStall;
  };
  connection.wait_until(done, kTimeToRepair);
  return least.value_or(0) == 0;
}

}  // namespace myelin
