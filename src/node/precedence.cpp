#include "node/precedence.h"

#include <algorithm>

namespace myelin {

std::vector<bool> first_copies(const RunContext& context) {
  const Blueprint& run = *context.run;
  // The work that a node puts first, less the work that it leaves to others.
  std::vector<double> surplus(run.nodes.size());
  std::vector<bool> firsts;
  for (ModuleId module = 0; const auto& holders : context.placement.holders) {
    const double work = run.plan.work[module++];
    const auto kept = std::span(holders).first(2);
    const Holder& first = *std::ranges::min_element(
        kept, {}, [&](const Holder& holder) { return std::pair(!holder.computes, surplus[holder.node]); });
    for (const Holder& holder : kept) {
      if (holder.computes) surplus[holder.node] += &holder == &first ? work : -work;
    }
    firsts.push_back(first.node == context.self);
  }
  return firsts;
}

}  // namespace myelin
