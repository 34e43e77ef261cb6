#include "control/repair/memory_budget.h"

#include "placement/memory.h"

namespace myelin {

double spare_bytes(const Setup& run, const Wiring& wiring, const Placement& placement, NodeId node,
                   std::int64_t limit) {
  const auto is_here = [&](const NodeSpec& other) { return other.host == run.nodes[node].host; };
  auto spare = static_cast<double>(limit);
  for (ModuleId module = 0; module < placement.holders.size(); ++module) {
    for (const Holder& holder : placement.holders[module]) {
      if (holder.computes && is_here(run.nodes[holder.node]))
        spare -= planned_bytes(run.model, wiring, run.plan, module);
    }
  }
  return spare / static_cast<double>(std::ranges::count_if(run.nodes, is_here)) - model_bytes(run.model);
}

MemoryBudget::MemoryBudget(const RunContext& context, const FailureDetector& detector)
    : MemoryBudget(*context.run, context.run->wiring, context.placement, [&detector](NodeId node) {
        const msg::Report* report = detector.report(node);
        return report == nullptr ? std::nullopt : std::optional<std::int64_t>(report->memory);
      }) {
  for (NodeId node = 0; node < run_.nodes.size(); ++node) {
    const msg::Report* report = detector.report(node);
    if (report == nullptr) continue;
    for (const auto& [module, bytes] : report->claimed_memory) {
      if (module < placement_.holders.size()) claims_[module] = std::max(claims_[module], bytes);
    }
  }
}

bool MemoryBudget::fits(ModuleId module, NodeId node) {
  if (reserved(module, node)) return true;
  const std::optional<std::int64_t> memory = memory_(node);
  if (!memory || *memory == 0) return memory.has_value();
  return used(node) + bytes_of(module) <= static_cast<double>(*memory) &&
         has_room_for_claims(module, node, *memory);
}

// By the node's own rule, since it would fail the run.
bool MemoryBudget::has_room_for_claims(ModuleId module, NodeId node, std::int64_t limit) const {
  if (!claims_.contains(module)) return true;
  double claimed = 0;
  for (const auto& [other, bytes] : claims_) {
    if (other == module || reserved(other, node)) claimed += static_cast<double>(bytes);
  }
  const double added =
      planned_bytes(run_.model, wiring_, run_.plan, module) + (taken_.contains(node) ? taken_.at(node) : 0);
  return claimed <= claimable_of(spare_bytes(run_, wiring_, placement_, node, limit) - added);
}

void MemoryBudget::take(ModuleId module, NodeId node) {
  if (reserved(module, node)) return;
  used(node) += bytes_of(module);
  taken_[node] += bytes_of(module);
}

double MemoryBudget::bytes_of(ModuleId module) const {
  const std::int64_t claimed = claims_.contains(module) ? claims_.at(module) : 0;
  return planned_bytes(run_.model, wiring_, run_.plan, module) + static_cast<double>(claimed);
}

bool MemoryBudget::reserved(ModuleId module, NodeId node) const {
  const Holder* holder = placement_.find(module, node);
  const Homes& homes = placement_.homes(run_.plan, module);
  return (holder != nullptr && holder->computes) || homes[0] == node ||
         (run_.options.copies == 2 && homes[1] == node);
}

double& MemoryBudget::used(NodeId node) {
  if (!used_.empty()) return used_[node];
  used_.assign(run_.nodes.size(), model_bytes(run_.model));
  for (ModuleId module = 0; module < placement_.holders.size(); ++module) {
    const auto count = [&](NodeId concerned) {
      if (reserved(module, concerned)) used_[concerned] += bytes_of(module);
    };
    for (const Holder& holder : placement_.holders[module]) count(holder.node);
    for (const NodeId home : placement_.homes(run_.plan, module)) {
      if (placement_.find(module, home) == nullptr) count(home);
    }
  }
  return used_[node];
}

}  // namespace myelin
