#include "control/memory_budget.h"

#include "placement/memory.h"

namespace myelin {

bool MemoryBudget::fits(ModuleId module, NodeId node) {
  const msg::Report* report = detector_.report(node);
  return reserved(module, node) || report == nullptr || report->memory == 0 ||
         used(node) + bytes_of(module) <= static_cast<double>(report->memory);
}

void MemoryBudget::take(ModuleId module, NodeId node) {
  if (!reserved(module, node)) used(node) += bytes_of(module);
}

double MemoryBudget::bytes_of(ModuleId module) const {
  const Blueprint& run = *context_.run;
  return planned_bytes(run.model, run.wiring, run.plan, module);
}

bool MemoryBudget::reserved(ModuleId module, NodeId node) const {
  const Holder* holder = context_.placement.find(module, node);
  const Homes& homes = context_.placement.homes(context_.run->plan, module);
  return (holder != nullptr && holder->computes) || homes[0] == node ||
         (context_.run->options.copies == 2 && homes[1] == node);
}

double& MemoryBudget::used(NodeId node) {
  if (!used_.empty()) return used_[node];
  used_.assign(context_.run->nodes.size(), model_bytes(context_.run->model));
  for (ModuleId module = 0; module < context_.placement.holders.size(); ++module) {
    const auto count = [&](NodeId concerned) {
      if (reserved(module, concerned)) used_[concerned] += bytes_of(module);
    };
    for (const Holder& holder : context_.placement.holders[module]) count(holder.node);
    for (const NodeId home : context_.placement.homes(context_.run->plan, module)) {
      if (context_.placement.find(module, home) == nullptr) count(home);
    }
  }
  return used_[node];
}

}  // namespace myelin
