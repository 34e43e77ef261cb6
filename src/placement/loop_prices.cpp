#include "placement/loop_prices.h"

#include <cmath>
#include <utility>

namespace myelin {
namespace {

constexpr std::size_t kLoopsPerModule = 2;  // that one look may add
// Smaller changes of a node's load are not worth pricing its modules' loops again.
constexpr double kNotableLoad = 0.02;

}  // namespace

LoopPrices::LoopPrices(const Layout& layout)
    : layout_(layout),
      timing_(layout, kPlannedOneWayMs),
      loops_of_(layout.homes().size()),
      priced_load_(layout.problem().nodes.size()) {}

void LoopPrices::look_for_more() {
  timing_.count_queues();
  for (std::uint32_t loop = 0; loop < loops_.size(); ++loop) make_stale(loop);
  for (std::vector<std::uint32_t>& hops :
       nearly_critical_cycles(timing_.vertices(), timing_.hops(), kLoopsPerModule * timing_.vertices())) {
    if (watched_.insert(hops).second) watch(std::move(hops));
  }
}

void LoopPrices::watch(std::vector<std::uint32_t> hops) {
  const Problem& problem = layout_.problem();
  const auto loop = static_cast<std::uint32_t>(loops_.size());
  for (const std::uint32_t hop : hops)
    loops_of_[problem.wiring.links[hop / problem.copies].source].push_back(loop);
  loops_.push_back({std::move(hops)});
  make_stale(loop);
}

void LoopPrices::moved(ModuleId module, Pair from) {
  touch(module);
  for (unsigned copy = 0; copy < layout_.problem().copies; ++copy)
    changed_.insert(changed_.end(), {from[copy], layout_.homes()[module][copy]});
}

void LoopPrices::touch(ModuleId module) {
  for (const std::uint32_t loop : loops_of_[module]) make_stale(loop);
}

void LoopPrices::make_stale(std::uint32_t loop) {
  if (!std::exchange(loops_[loop].stale, true)) stale_.push_back(loop);
}

double LoopPrices::cost() {
  for (const NodeId node : changed_) {
    if (std::abs(layout_.load(node) - priced_load_[node]) < kNotableLoad) continue;
    priced_load_[node] = layout_.load(node);
    for (const ModuleId module : layout_.residents(node)) touch(module);
  }
  changed_.clear();
  for (const std::uint32_t index : stale_) {
    Loop& loop = loops_[index];
    cost_ -= loop.price;
    loop.price = price(loop);
    loop.stale = false;
    cost_ += loop.price;
  }
  stale_.clear();
  return cost_;
}

// A long loop counts for less: its hops' delays even out, and it shares them with many others.
double LoopPrices::price(const Loop& loop) const {
  const Problem& problem = layout_.problem();
  double cost = 0;
  double allowance = 0;
  for (const std::uint32_t hop : loop.hops) {
    const Edge edge = timing_.hop(problem.wiring.links[hop / problem.copies], hop % problem.copies);
    cost += edge.cost;
    allowance += edge.allowance;
  }
  return layout_.price_of_share(cost / allowance) * 2 / static_cast<double>(loop.hops.size());
}

}  // namespace myelin
