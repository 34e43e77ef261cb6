#include "control/balancing/outlook.h"

#include <algorithm>
#include <utility>

namespace myelin {

Outlook::Outlook(const RunContext& context, const FailureDetector& detector, const std::vector<double>& work)
    : run_(*context.run), gauge_(detector.capacity()), work_(work), work_on_(run_.nodes.size()) {
  const Placement& placement = context.placement;
  for (ModuleId module = 0; module < work.size(); ++module) {
    nodes_.push_back({placement.bound_for(module, 0), placement.bound_for(module, 1)});
    for (const NodeId node : std::span(nodes_.back()).first(run_.options.copies))
      work_on_[node] += work[module];
  }
}

void Outlook::move(ModuleId module, std::size_t slot, NodeId to) {
  work_on_[std::exchange(nodes_[module][slot], to)] -= work_[module];
  work_on_[to] += work_[module];
}

double Outlook::load_with(ModuleId module, std::size_t slot, NodeId node) const {
  return load(node) + (node_of(module, slot) == node ? 0 : load_of(module, node));
}

const std::vector<std::pair<ModuleId, Tick>>& Outlook::loops_of(ModuleId module) const {
  const auto [loops, is_new] = loops_.try_emplace(module);
  if (!is_new) return loops->second;
  const Wiring& wiring = run_.wiring;
  // By neighbour: the reaches there and back. Where one way has no link, there is the lead to spare.
  const Tick open = std::max(run_.options.lead, kDefaultLead) / kTickLength;
  std::map<ModuleId, std::array<Tick, 2>> reaches;
  const auto with = [&](ModuleId other) -> auto& {
    return reaches.try_emplace(other, std::array{open, open}).first->second;
  };
  for (const LinkId id : wiring.modules[module].incoming)
    with(wiring.links[id].source)[0] = wiring.links[id].reach;
  for (const LinkId id : wiring.modules[module].outgoing)
    with(wiring.links[id].target)[1] = wiring.links[id].reach;
  for (const auto& [other, reach] : reaches) loops->second.emplace_back(other, reach[0] + reach[1]);
  return loops->second;
}

bool Outlook::in_short_loop(ModuleId one, ModuleId other) const {
  const auto& loops = loops_of(one);
  const auto found = std::ranges::find(loops, other, &std::pair<ModuleId, Tick>::first);
  return one != other && found != loops.end() && found->second <= kShortLoopTicks;
}

double Outlook::loop_with(ModuleId module, std::size_t slot, NodeId node) const {
  double tightest = 0;
  for (const auto& [other, reach] : loops_of(module)) {
    const NodeId peer = node_of(other, slot);
    if (peer == node) continue;
    const double round_trip =
        gauge_.usual_round_trip_ms() + gauge_[node].delay_ms.feared() + gauge_[peer].delay_ms.feared();
    tightest = std::max(tightest, round_trip / static_cast<double>(reach));
  }
  return tightest;
}

}  // namespace myelin
