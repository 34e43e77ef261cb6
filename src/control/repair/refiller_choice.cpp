#include "control/repair/refiller_choice.h"

namespace myelin {

void RefillerChoice::reported(NodeId node) {
  const auto asks = [](const msg::CopyReport& copy) { return copy.status.refill == Refill::kUnderWay; };
  if (std::ranges::any_of(detector_.report(node)->copies, asks)) {
    asking_.insert(node);
  } else {
    asking_.erase(node);
  }
}

NodeId RefillerChoice::choose() {
  if (std::ranges::none_of(asking_, [&](NodeId node) { return detector_.up(node); })) return kNoNode;
  const auto is_fit = [&](NodeId node) {
    return (detector_.trouble(node).empty() || detector_.only_slow(node)) &&
           detector_.report(node) != nullptr && !context_.progress.is_draining(node);
  };
  if (context_.refiller != kNoNode && is_fit(context_.refiller)) return context_.refiller;
  const Blueprint& run = *context_.run;
  std::vector<double> spare(run.nodes.size());
  std::ranges::transform(run.nodes, spare.begin(), &NodeSpec::power);
  for (ModuleId module = 0; module < context_.placement.holders.size(); ++module) {
    for (const Holder& holder : context_.placement.holders[module])
      spare[holder.node] -= holder.computes ? run.plan.work[module] : 0;
  }
  const auto merit = [&](NodeId node) {
    return std::tuple(detector_.sound(node) && !detector_.missed(node),
                      std::ranges::count(context_.members, node) == 0, spare[node]);
  };
  NodeId best = kNoNode;
  for (NodeId node = 0; node < run.nodes.size(); ++node) {
    if (is_fit(node) && (best == kNoNode || merit(node) > merit(best))) best = node;
  }
  return best;
}

}  // namespace myelin
