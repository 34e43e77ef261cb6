#include "realtime/precedence.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace myelin {
namespace {

// A copy that would follow asks so often, and counts as late from as many ticks behind the pacer's gate.
constexpr Tick kAskingGap = 4;
// A twin that has not answered for this long may be gone.
constexpr Nanos kSilence = 5 * kAskingGap * kTickLength;

}  // namespace

void Precedence::receive(NodeId from, const msg::Frames& frames, Nanos now) {
  for (const auto& [module, tick] : frames.reached) {
    Twin& twin = twins_[module];
    if (tick >= twin.tick || now > twin.heard_at + kSilence) twin = {now, tick, twin.gives_way};
  }
  if (frames.asks_how_far) to_tell_.try_emplace(from, false);
}

// Every node comes to the same result.
void Precedence::choose_leaders() {
  const Blueprint& run = *context_.run;
  std::vector<ModuleId> order(twins_.size());
  std::iota(order.begin(), order.end(), 0);
  const auto work_of = [&](ModuleId module) { return std::fmax(run.plan.work[module], 0); };
  std::ranges::stable_sort(order, std::greater(), work_of);
  std::map<NodeId, double> led;
  // Nodes that have joined since are not in this setup.
  const auto power_of = [&](NodeId node) { return run.nodes[node < run.nodes.size() ? node : 0].power(); };
  leaders_.resize(order.size());
  for (const ModuleId module : order) {
    const auto load_with_it = [&](const Holder& holder) {
      return std::pair(!holder.computes, (led[holder.node] + work_of(module)) / power_of(holder.node));
    };
    leaders_[module] = std::ranges::min(view_.placement->holders[module], {}, load_with_it).node;
    led[leaders_[module]] += work_of(module);
  }
}

Nanos Precedence::poll(std::span<const Copy> copies, Tick paced_limit, Nanos now) {
  const Blueprint& run = *context_.run;
  if (!run.options.paced) return kNever;
  Nanos cost = 0;
  for (const Copy& copy : copies) cost += copy.tick_cost;
  // Under a lesser load it did more harm than good: following cuts the loops within a node.
  const bool overloaded = cost > 2 * run.nodes[context_.self].threads * kTickLength;
  if (overloaded && std::exchange(placement_version_, view_.placement->version) != view_.placement->version)
    choose_leaders();

  bool any_asks = false;
  for (const Copy& copy : copies) {
    const ModuleId module = copy.module;
    Twin& twin = twins_[module];
    const bool late = view_.running() && paced_limit - copy.tick > kAskingGap;
    const bool would_follow = late && (twin.gives_way || (overloaded && leaders_[module] != context_.self));
    twin.gives_way = would_follow && now < twin.heard_at + kSilence && twin.tick + 1 >= copy.tick;
    any_asks |= would_follow;
    if (!would_follow || now < next_asking_) continue;
    for (const Holder& holder : view_.placement->holders[module]) {
      if (holder.computes && holder.node != context_.self) to_tell_[holder.node] = true;
    }
  }
  if (any_asks && now >= next_asking_) next_asking_ = now + kAskingGap * kTickLength;
  for (const auto& [node, asks] : std::exchange(to_tell_, {})) tell(node, copies, asks, now);
  return any_asks ? next_asking_ : kNever;
}

void Precedence::tell(NodeId node, std::span<const Copy> copies, bool asks, Nanos now) {
  msg::Frames message{.asks_how_far = asks};
  for (const Copy& copy : copies) {
    if (view_.placement->find(copy.module, node) != nullptr)
      message.reached.emplace_back(copy.module, copy.tick);
  }
  context_.round_trips.stamp(node, message, now);
  context_.send(node, std::move(message));
}

}  // namespace myelin
