#include "control/repair/memory_budget.h"

#include "placement/memory.h"

namespace myelin {

MemoryBudget::MemoryBudget(const RunContext& context, const FailureDetector& detector)
    : MemoryBudget(*context.run, context.run->wiring, context.placement, [&detector](NodeId node) {
        const msg::Report* report = detector.report(node);
        return report == nullptr ? std::nullopt : std::optional<std::int64_t>(report->memory);
      }) {}

bool MemoryBudget::fits(ModuleId module, NodeId node) {
  if (reserved(module, node)) return true;
  const std::optional<std::int64_t> memory = memory_(node);
  return memory && (*memory == 0 || used(node) + bytes_of(module) <= static_cast<double>(*memory));
}

void MemoryBudget::take(ModuleId module, NodeId node) {
  if (!reserved(module, node)) used(node) += bytes_of(module);
}

double MemoryBudget::bytes_of(ModuleId module) const {
  return planned_bytes(run_.model, wiring_, run_.plan, module);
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
