#include "control/repair/spared_past.h"

namespace myelin {

Tick spared_past(const FailureDomains& domains, Tick saved, const ReportedCopy& own,
                 std::span<const ReportedCopy> others) {
  const auto held_until = [&](const CopyStatus& copy, Tick from) {
    const bool gap_ahead = copy.gap_from < copy.gap_to && from < copy.gap_to;
    return round_down(gap_ahead ? copy.gap_from : std::min(copy.durable, saved), kChunkTicks);
  };
  Tick spared = 0;
  for (Tick from = own.status->gap_from; from < own.status->gap_to; from = spared) {
    std::vector<NodeId> having;
    bool any_full = false;
    Tick until = own.status->gap_to;
    for (const auto& [node, status, full] : others) {
      if (held_until(*status, from) <= from) continue;
      having.push_back(node);
      any_full |= full;
      until = std::min(until, held_until(*status, from));
    }
    if (!any_full || !domains.on_two_machines(having)) break;
    if (!domains.spread(having) && domains.apart(own.node, having.front())) break;
    spared = until;
  }
  return spared;
}

Tick spared_past(const RunContext& context, const FailureDetector& detector, ModuleId module, NodeId node) {
  const std::vector<Holder>& holders = context.placement.holders[module];
  const ReportedCopy own{node, holders.size() > 2 ? detector.status(module, node) : nullptr};
  if (own.status == nullptr || own.status->gap_from >= own.status->gap_to) return 0;
  // A holder is let go only once both that stay have everything.
  if (std::ranges::any_of(holders,
                          [&](const Holder& holder) { return context.progress.is_draining(holder.node); }))
    return 0;
  std::vector<ReportedCopy> others;
  for (const Holder& holder : holders) {
    const CopyStatus* status = detector.status(module, holder.node);
    if (holder.node == node || holder.is_guest() || status == nullptr || !detector.up(holder.node)) continue;
    const std::string& trouble = detector.report(holder.node)->trouble;
    if (trouble.empty() || tells_of_full_disk(trouble))
      others.push_back({holder.node, status, !trouble.empty()});
  }
  return spared_past(context.run->domains, context.progress.saved, own, others);
}

}  // namespace myelin
