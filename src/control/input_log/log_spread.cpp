#include "control/input_log/log_spread.h"

#include <algorithm>
#include <utility>

namespace myelin {
namespace {

// The member outside the zone of the two others, or kNoNode.
NodeId lone_member(const FailureDomains& domains, const std::vector<NodeId>& members) {
  const auto is_alone = [&](NodeId member) { return domains.lost_with(member, members) == 1; };
  return std::ranges::count_if(members, is_alone) == 1 ? *std::ranges::find_if(members, is_alone) : kNoNode;
}

}  // namespace

bool LogSpread::review(const Blueprint& run, const Progress& progress, const ReplicatedLog& log,
                       const FailureDetector& detector) {
  const Tick before = std::exchange(limit_, kMaxTick);
  const NodeId lone = lone_member(run.domains, log.members());
  if (lone == kNoNode || !detector.can_store(lone) || !detector.report(lone)->voting) return limit_ > before;
  const LogIndex synced = log.synced_by(lone);
  if (synced >= awaited_.entries) {
    spread_ = std::exchange(awaited_, {progress.entries, progress.saved, kMaxTick});
    for (std::size_t sensor = 0; const Tick sealed : progress.sealed)
      awaited_.determined = std::min(awaited_.determined, sealed + run.model.sensors[sensor++].delay);
  }
  if (synced < progress.entries)
    limit_ = spread_.saved < progress.saved ? progress.saved : spread_.determined;
  return limit_ > before;
}

}  // namespace myelin
