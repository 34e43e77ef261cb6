// Follows the steps of guests, and aims faults at them.
#include "protocol/moves.h"

#include <spdlog/spdlog.h>

#include "sim/cluster/nemesis.h"
#include "sim/cluster/violation.h"

namespace myelin::sim {
namespace {

// Null if it has taken none.
const char* step_of(const Holder* before, const Holder* since, bool keeps) {
  constexpr std::array kSteps{"guest made an extra", "guest called", "guest relieved", "guest stores",
                              "guest parts"};
  const Visit was = before != nullptr ? before->visit : Visit::kNone;
  if (since == nullptr) return was != Visit::kNone ? "guest released" : nullptr;
  if (was == since->visit) return nullptr;
  return keeps ? "guest made a keeper" : kSteps[static_cast<std::size_t>(since->visit)];
}

}  // namespace

void Cluster::see_placement(const msg::PlacementChanges& changes) {
  for (const auto& [version, move] : changes.moves) {
    if (version <= placement_.version) continue;
    const Placement before = placement_;
    apply_move(move, placement_);
    const ModuleId module = move.module;
    std::vector<NodeId> concerned;
    std::vector<const char*> steps;
    for (NodeId node = 0; node < nodes(); ++node) {
      require(std::ranges::count(move.holders, node, &Holder::node) < 2, "n{} holds m{} twice", node, module);
      const Holder* was = before.find(module, node);
      const Holder* is = placement_.find(module, node);
      if (was != nullptr && is == nullptr) released_[{module, node}] = progress_.saved;
      if (was != nullptr || is != nullptr) concerned.push_back(node);
      if (const char* step = step_of(was, is, stays(placement_.role(module, node)))) steps.push_back(step);
    }
    for (const std::size_t slot : {0, 1}) {
      const NodeId next = before.bound_for(module, slot);
      if (next != before.computer(module, slot) && next == placement_.computer(module, slot))
        steps.push_back(next == move.holders[slot].node ? "copy moved home" : "copy moved to a guest");
    }
    for (const char* step : steps) ++tally_.counts[step];
    std::string text;
    for (const Holder& holder : move.holders)
      text += fmt::format(" n{}{}{}", holder.node, holder.computes ? "*" : "",
                          " crsp"[static_cast<int>(holder.visit)]);
    spdlog::info("** m{} is on{}", module, text);
    if (!steps.empty() && on_move) on_move(std::move(concerned));
  }
  placement_.version = std::max(placement_.version, changes.version);
}

bool Cluster::was_just_released(ModuleId module, NodeId node) const {
  const auto released = released_.find({module, node});
  return released != released_.end() && released->second + kLongestReach >= progress_.saved;
}

void Nemesis::ambush_moves() {
  cluster_.on_move = [this, share = random_.one_of({0.2, 0.5, 1.0})](std::vector<NodeId> concerned) {
    if (!random_.chance(share)) return;
    concerned.push_back(cluster_.leader());
    world_.after(random_.spread(100, 200'000) * kMicrosecond, [this, concerned] {
      if (!cluster_.on_move) return;
      cluster_.note("move ambushed");
      for (auto victims = random_.one_of({1, 1, 1, 2, 3}); victims > 0; --victims) {
        const NodeId node = random_.pick(concerned);
        random_.chance(0.2) ? strike_mid_write(node, 0, {})
                            : bring_down(node, random_.chance(0.7), a_while());
      }
    });
  };
  undo_after(3 * kSecond, [this] { cluster_.on_move = nullptr; });
  // Most storms are shorter than a move, and other faults keep moves from beginning.
  world_.run_for(random_.between(0, 2 * kSecond));
}

// Guests may go on without them, for longer than a keeper would wait before it prunes.
void Nemesis::crash_both_keepers() {
  const Placement& placement = cluster_.placement();
  const ModuleId module = random_.below(placement.holders.size());
  cluster_.note(std::ranges::count(placement.extras(module), true, &Holder::computes) > 0
                    ? "crash of both keepers beside a guest"
                    : "crash of both keepers");
  for (const NodeId node : placement.staying(module))
    bring_down(node, random_.chance(0.5), random_.one_of({a_while(), 2 * kSecond}));
}

}  // namespace myelin::sim
