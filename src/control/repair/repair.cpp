#include "control/repair/repair.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "control/balancing/outlook.h"
#include "control/repair/lodging.h"
#include "control/repair/losses.h"
#include "control/repair/memory_budget.h"

namespace myelin {
namespace {

constexpr double kStandbyShare = 0.05;  // of a computing copy's work
constexpr double kHeadStart = 0.8;
// A third holder trails the two that move the saved mark.
constexpr Tick kCloseEnough = 4 * kBlockTicks;

bool goes_on(const RunContext& context) { return context.has_clock() && !context.progress.over(); }

class PlacementRepair {
 public:
  PlacementRepair(const RunContext& context, const FailureDetector& detector)
      : context_(context),
        run_(*context.run),
        detector_(detector),
        load_(run_.nodes.size()),
        memory_(context, detector),
        alone_(load_.size()) {
    for (ModuleId module = 0; module < run_.model.part_count(); ++module) {
      const auto& holders = context.placement.holders[module];
      for (const Holder& holder : holders)
        load_[holder.node] += work(module, holder.computes && !holder.helps);
      for (const std::size_t slot : {0, 1}) {
        const NodeId other = computer(holders, 1 - slot);
        const CopyStatus* twin = detector.status(module, other);
        if (computes(1) && (twin == nullptr || !twin->live || failed(other)))
          alone_[computer(holders, slot)] = true;
      }
    }
  }

  std::vector<Holder> mend(ModuleId module) {
    module_ = module;
    nodes_.clear();
    for (const Holder& holder : context_.placement.holders[module]) nodes_.push_back(holder.node);
    const bool has_source =
        context_.progress.saved == run_.options.first_tick ||
        std::ranges::any_of(nodes_, [&](NodeId node) { return detector_.has_saved_state(module, node); });
    if (!has_source && !falls_back_on_reserve()) return context_.placement.holders[module];
    std::erase_if(nodes_, [&](NodeId node) { return visit_of(node) != Visit::kNone && !visits(node); });

    // The standby has the state already, so it computes.
    if (run_.options.copies == 1 && failed(nodes_[0]) && detector_.healthy(nodes_[1]) &&
        relieves(nodes_[1], 0) && has_memory(nodes_[1])) {
      std::swap(nodes_[0], nodes_[1]);
      load_[nodes_[0]] += work(module, true);
    }
    for (const std::size_t slot : {0, 1}) {
      if (!failed(nodes_[slot])) continue;
      const bool is_lost = !detector_.can_store(nodes_[slot]);
      fill(slot, substitute(slot));
      if (is_lost) call_reserve(slot);
    }
    // Both are sound and only hold, so nothing else would call on a node that has come back with the memory.
    if (nobody_computes() && !context_.progress.over()) fill(0, substitute(0, /*must_compute=*/true));
    for (const std::size_t slot : {0, 1}) {
      if (detector_.suspected(nodes_[slot])) add_stand_in(slot);
    }
    if (standby_should_compute() && ready({nodes_[1], true}, 0)) std::swap(nodes_[0], nodes_[1]);
    std::vector<Holder> returning;
    const auto hand_over = [&](std::size_t slot, NodeId node) {
      const Holder next{node, computes(slot) && (!is_away(slot) || visit_of(node) != Visit::kNone)};
      ready(next, slot) ? fill(slot, node) : returning.push_back(next);
    };
    for (const std::size_t slot : {0, 1}) {
      const NodeId next = homes()[slot];
      if (next != nodes_[slot] && may_take_over(next, slot)) hand_over(slot, next);
    }
    if (returning.empty() && !run_.domains.apart(nodes_[0], nodes_[1])) {
      const std::size_t slot = computes(1) && nodes_[0] != homes()[0] && nodes_[1] == homes()[1] ? 0 : 1;
      if (const NodeId next = holder_in_another_zone(slot); next != kNoNode) hand_over(slot, next);
    }

    nodes_.erase(std::remove_if(nodes_.begin() + 2, nodes_.end(), [&](NodeId node) { return visits(node); }),
                 nodes_.end());
    std::vector<NodeId> taken = nodes_;
    for (const Holder& next : returning) taken.push_back(next.node);
    const GuestReview guests(context_, detector_, module, taken);
    std::vector<Holder> holders;
    for (const std::size_t slot : {0, 1})
      holders.push_back(guests.has_copy(slot) ? Holder{nodes_[slot]} : holder_in(slot));
    // With no allowance: one of the two may be dead already, and not yet missed.
    const bool redundant = complete(holders[0], 0) && complete(holders[1], 0);
    // Both compute until it has caught up, so that the run does not wait.
    if (standby_should_compute()) holders[1] = computing(nodes_[1]);
    holders.insert(holders.end(), returning.begin(), returning.end());
    for (const Holder& extra : context_.placement.extras(module)) {
      if (extra.helps && context_.running() && !failed(extra.node) &&
          std::ranges::count(holders, extra.node, &Holder::node) == 0)
        holders.push_back(extra);
    }
    const auto is_elsewhere = [&](NodeId node) { return run_.domains.apart(node, nodes_[0]); };
    const auto whole_elsewhere = std::ranges::find_if(nodes_, [&](NodeId node) {
      return is_elsewhere(node) && !context_.progress.is_draining(node) && complete({node}, 0);
    });
    for (const NodeId node : nodes_) {
      const bool for_its_zone = whole_elsewhere == nodes_.end()
                                    ? is_elsewhere(node) && detector_.can_store(node)
                                    : node == *whole_elsewhere;
      if ((!redundant || for_its_zone) && std::ranges::count(holders, node, &Holder::node) == 0)
        holders.push_back({node});
    }
    guests.add_to(holders);
    add_second_zone(holders);
    return holders;
  }

 private:
  double work(ModuleId module, bool computing) const {
    return run_.plan.work[module] * (computing ? 1 : kStandbyShare);
  }
  bool computes(std::size_t slot) const { return slot < run_.options.copies; }
  bool failed(NodeId node) const { return !detector_.trouble(node).empty(); }
  Visit visit_of(NodeId node) const {
    const Holder* holder = context_.placement.find(module_, node);
    return holder != nullptr ? holder->visit : Visit::kNone;
  }
  // As a guest that saving can count on. The blocks of a third disk only trickle.
  bool visits(NodeId node) const {
    const Visit visit = visit_of(node);
    return visit == Visit::kCalled || visit == Visit::kRelieved ||
           (visit == Visit::kStores && node != context_.placement.reserve(module_));
  }
  bool is_away(std::size_t slot) const {
    const std::vector<Holder>& holders = context_.placement.holders[module_];
    return !holders[slot].computes && bound_for(holders, slot) != holders[slot].node;
  }
  bool sound(NodeId node) const { return detector_.sound(node); }
  bool steady(NodeId node) const { return detector_.steady(node); }
  const Homes& homes() const { return context_.placement.homes(run_.plan, module_); }
  bool on_twins_machine(NodeId node, std::size_t slot) const {
    return run_.domains.same_machine(node, nodes_[1 - slot]);
  }
  bool apart(NodeId node, std::size_t slot) const { return run_.domains.apart(node, nodes_[1 - slot]); }
  // It may join the twin's zone only if the twin is about to leave that. Otherwise two copies that have
  // traded zones could never go home.
  bool may_take_over(NodeId node, std::size_t slot) const {
    const NodeId twins_home = homes()[1 - slot];
    return steady(node) && !on_twins_machine(node, slot) &&
           (apart(node, slot) || !apart(nodes_[slot], slot) ||
            (steady(twins_home) && run_.domains.apart(node, twins_home)));
  }

  bool complete(const Holder& holder, Tick allowance) const {
    const CopyStatus* status = detector_.status(module_, holder.node);
    const Tick saved = context_.progress.saved;
    const bool must_compute = holder.computes && !context_.progress.over();
    return status != nullptr && sound(holder.node) && !detector_.overdue(holder.node) &&
           (status->live || !must_compute) && status->base <= std::min(saved, status->durable) &&
           status->durable + allowance >= saved && status->gap_from >= status->gap_to &&
           status->lists_lacking == 0;
  }

  bool ready(const Holder& next, std::size_t slot) const {
    // An overloaded run has no time to spare for a third copy, which would never draw level.
    const bool cannot_draw_level = context_.far_behind() && computes(1);
    return complete(next, context_.progress.over() ? 0 : kCloseEnough) &&
           (!next.computes || failed(nodes_[slot]) || cannot_draw_level ||
            keeps_up(detector_, module_, next.node, nodes_[slot]));
  }
  // A home that has come back as the standby cannot return by way of a third holder.
  bool standby_should_compute() {
    return !computes(1) && !context_.progress.over() && nodes_[1] == homes()[0] && steady(nodes_[1]) &&
           has_memory(nodes_[1]);
  }

  bool has_memory(NodeId node) { return memory_.fits(module_, node); }
  bool nobody_computes() { return !has_memory(nodes_[0]) && !(computes(1) && has_memory(nodes_[1])); }
  // Without the memory to compute, it still holds the blocks, so that saving goes on.
  Holder holder_in(std::size_t slot) {
    const NodeId node = nodes_[slot];
    return computes(slot) && has_memory(node) ? computing(node) : Holder{node};
  }
  Holder computing(NodeId node) {
    memory_.take(module_, node);
    return {node, true};
  }

  double load_with_module(NodeId node, std::size_t slot) const {
    return (load_[node] + work(module_, computes(slot))) / run_.nodes[node].threads;
  }
  // In ms for a tick. Machines differ, and from minute to minute, so this goes by what they do now.
  double strain_with_module(NodeId node, std::size_t slot) {
    if (!computes(slot)) return load_with_module(node, slot);
    if (!outlook_) outlook_.emplace(context_, detector_, detector_.capacity().work());
    const double lost = detector_.capacity()[node].lost.feared();
    return outlook_->load_with(module_, slot, node) / (1 - lost) + lost +
           outlook_->loop_with(module_, slot, node);
  }
  // A slow copy is better than one that makes another node's modules slow too.
  bool relieves(NodeId node, std::size_t slot) const {
    return !detector_.only_slow(nodes_[slot]) || !computes(slot) || load_with_module(node, slot) <= kFullLoad;
  }

  NodeId substitute(std::size_t slot, bool must_compute = false) {
    const auto cost = [&](NodeId node) {
      // A reserve was not chosen for computing, so its head start counts only for a little.
      const bool is_reserve = node == context_.placement.reserve(module_);
      const double load = load_with_module(node, slot);
      const bool has_only_state = !detector_.up(nodes_[0]) && !detector_.up(nodes_[1]) && load <= 1;
      const bool holds = (!is_reserve || has_only_state) && std::ranges::find(nodes_, node) != nodes_.end();
      // Writing whole tails at once would hold up a member's syncs.
      const bool is_member = std::ranges::find(context_.members, node) != context_.members.end();
      // The plan does not say how much of a module's memory is its tail, which a standby needs too.
      const bool is_small = !has_memory(node);
      const Holder* holder = context_.placement.find(module_, node);
      const bool helps = holder != nullptr && holder->helps;
      const bool is_guest = visits(node) && holder->computes;
      // The nodes of a lost zone time out one after another, so one that is missed may be the next.
      return std::tuple(computes(slot) && is_small, detector_.missed(node), !apart(node, slot),
                        is_guest ? (holder->slot == slot ? -1 : 1) : 0, !holds || helps, is_small, load > 1,
                        alone_[node] || detector_.ever_slow(node), load > kFullLoad, !helps, is_member,
                        strain_with_module(node, slot) * (is_reserve ? kHeadStart : 1));
    };
    NodeId best = kNoNode;
    decltype(cost(best)) best_cost;
    for (NodeId node = 0; node < run_.nodes.size(); ++node) {
      if (!sound(node) || on_twins_machine(node, slot) || !relieves(node, slot)) continue;
      // It may be switched off at any time once it holds nothing.
      if (context_.progress.is_draining(node) && std::ranges::count(nodes_, node) == 0) continue;
      // Holding alone is of use only beside a copy that computes.
      const bool needed_to_compute =
          computes(slot) && (!computes(1) || failed(nodes_[1 - slot]) || detector_.only_slow(nodes_[slot]));
      if ((must_compute || needed_to_compute) && !has_memory(node)) continue;
      if (const auto own = cost(node); best == kNoNode || own < best_cost)
        std::tie(best, best_cost) = std::tie(node, own);
    }
    if (best == kNoNode) return best;
    load_[best] += work(module_, computes(slot));
    if (computes(slot)) outlook_->move(module_, slot, best);
    return best;
  }

  // It only stores the twin's blocks, so that saving goes on. If the slot's holder stays silent, it is
  // usually the substitute too.
  void add_stand_in(std::size_t slot) {
    const auto stands_in = [&](NodeId node) { return sound(node) && !on_twins_machine(node, slot); };
    if (!computes(1 - slot) || !sound(nodes_[1 - slot]) || std::ranges::any_of(nodes_, stands_in)) return;
    const NodeId reserve = context_.placement.reserve(module_);
    const NodeId node =
        reserve != kNoNode && sound(reserve) && apart(reserve, slot) ? reserve : substitute(slot);
    if (node != kNoNode) nodes_.push_back(node);
  }

  // No holder that answers has the saved state. One that is a little behind can compute it, and so can the
  // reserve, which is called before it has said how far it is.
  bool falls_back_on_reserve() {
    // After an outage, holders get the time to come back.
    const auto is_known = [&](NodeId node) { return failed(node) || detector_.status(module_, node); };
    if (!goes_on(context_) || (!context_.running() && !std::ranges::all_of(nodes_, is_known))) return false;
    const NodeId reserve = context_.placement.reserve(module_);
    if (reserve != kNoNode && sound(reserve) && std::ranges::count(nodes_, reserve) == 0) {
      nodes_.push_back(reserve);
      return true;
    }
    return std::ranges::any_of(nodes_, [&](NodeId node) {
      const CopyStatus* status = detector_.status(module_, node);
      return status != nullptr && is_near_saved(context_, *status);
    });
  }

  // The substitute will take seconds to fetch the tail and any pages, and saving need not wait for that.
  void call_reserve(std::size_t slot) {
    const NodeId reserve = context_.placement.reserve(module_);
    const bool is_uncalled = learns(run_, module_) || (run_.options.paced && !run_.options.reserves);
    if (reserve != kNoNode && context_.running() && is_uncalled && sound(reserve) &&
        !on_twins_machine(reserve, slot) && std::ranges::count(nodes_, reserve) == 0)
      nodes_.push_back(reserve);
  }

  // To take over from one of two holders in one zone, or kNoNode.
  NodeId holder_in_another_zone(std::size_t slot) {
    const NodeId leaving = nodes_[slot];
    const bool pinned = slot < run_.model.module_of(module_).nodes.size() && leaving == homes()[slot];
    const auto will_return = [&](NodeId home) { return sound(home) && !steady(home) && apart(home, slot); };
    if (pinned || std::ranges::any_of(homes(), will_return)) return kNoNode;
    const auto qualifies = [&](NodeId node) { return steady(node) && apart(node, slot); };
    for (const Holder& extra : context_.placement.extras(module_)) {
      if (extra.computes == computes(slot) && qualifies(extra.node)) return extra.node;
    }
    const double most_load = std::max(kFullLoad, load_[leaving] / run_.nodes[leaving].threads);
    std::vector<NodeId> candidates = detector_.storing_apart_from(leaving);
    std::erase_if(candidates, [&](NodeId node) {
      return !qualifies(node) ||
             (computes(slot) && (load_with_module(node, slot) > most_load || !has_memory(node)));
    });
    if (candidates.empty()) return kNoNode;
    const NodeId best = std::ranges::min(candidates, {}, [&](NodeId node) {
      return std::tuple(detector_.ever_slow(node), std::ranges::count(nodes_, node) == 0,
                        load_with_module(node, slot));
    });
    load_[best] += work(module_, computes(slot));
    if (computes(slot)) memory_.take(module_, best);
    return best;
  }

  // Saving waits for a second zone while one answers. So if all holders that answer are in one, a node of
  // another stores the blocks too, even if it could not compute them.
  void add_second_zone(std::vector<Holder>& holders) {
    std::vector<NodeId> storing;
    for (const Holder& holder : holders) {
      // A third holder that is being drained needs an heir as much as one that has failed.
      const bool leaves = &holder > &holders[1] && context_.progress.is_draining(holder.node);
      if (detector_.can_store(holder.node) && !leaves && (!holder.is_guest() || holder.computes))
        storing.push_back(holder.node);
    }
    if (run_.domains.spread(storing) || !run_.domains.on_two_machines(storing)) return;
    const std::vector<NodeId> candidates = detector_.storing_apart_from(storing[0]);
    if (candidates.empty()) return;
    const NodeId best = std::ranges::min(candidates, {}, [&](NodeId node) {
      return std::tuple(!sound(node), std::ranges::count(homes(), node) == 0, !has_memory(node),
                        load_[node] / run_.nodes[node].threads);
    });
    load_[best] += work(module_, false);
    std::erase_if(holders, [&](const Holder& guest) { return guest.node == best; });
    holders.push_back({best});
  }

  // The holder that had the slot moves to the back.
  void fill(std::size_t slot, NodeId node) {
    if (node == kNoNode) return;
    std::erase(nodes_, node);
    nodes_.push_back(std::exchange(nodes_[slot], node));
  }

  const RunContext& context_;
  const Blueprint& run_;
  const FailureDetector& detector_;
  std::vector<double> load_;
  MemoryBudget memory_;
  std::optional<Outlook> outlook_;  // once a substitute is needed
  std::vector<bool> alone_;         // by node: it has the only computing copy of some module
  ModuleId module_ = 0;
  std::vector<NodeId> nodes_;
};

}  // namespace

entry::Place repair_placement(const RunContext& context, const FailureDetector& detector) {
  std::vector<bool> doubted(context.run->nodes.size());
  for (NodeId node = 0; node < context.run->nodes.size(); ++node)
    doubted[node] = !detector.trouble(node).empty() || detector.suspected(node);
  const auto is_settled = [&](ModuleId module) {
    const std::vector<Holder>& holders = context.placement.holders[module];
    const Homes& homes = context.placement.homes(context.run->plan, module);
    return holders.size() == 2 && holders[0] == Holder{homes[0], true} &&
           holders[1] == Holder{homes[1], context.run->options.copies == 2} && !doubted[homes[0]] &&
           !doubted[homes[1]] && context.run->domains.apart(homes[0], homes[1]);
  };
  // Holders that restart within the time-out are not doubted, though their disks may be empty.
  const auto needs_reserve = [&](ModuleId module) {
    const auto is_empty = [&](const Holder& holder) {
      const CopyStatus* status = detector.status(module, holder.node);
      return status != nullptr && !status->unread && status->held <= context.run->options.first_tick &&
             !is_near_saved(context, *status);
    };
    return goes_on(context) && context.progress.saved > context.run->options.first_tick &&
           context.placement.reserve(module) != kNoNode &&
           std::ranges::all_of(context.placement.holders[module], is_empty);
  };
  std::optional<PlacementRepair> repair;
  entry::Place place;
  for (ModuleId module = 0; module < context.placement.holders.size(); ++module) {
    if (is_settled(module) && !needs_reserve(module)) continue;
    if (!repair) repair.emplace(context, detector);
    std::vector<Holder> holders = repair->mend(module);
    if (holders != context.placement.holders[module]) place.moves.push_back({module, std::move(holders)});
  }
  return place;
}

bool keeps_up(const FailureDetector& detector, ModuleId module, NodeId third, NodeId holder) {
  const auto lag = detector.lag(module, third);
  // Its copies catch up one by one, so the first would be handed over to a machine that is as slow as ever.
  if (lag && detector.ever_slow(third) && detector.load(third).value_or(1) > kFullLoad) return false;
  return !lag || *lag <= std::max<Tick>(detector.lag(module, holder).value_or(*lag), 0);
}

NodeId best_source(const RunContext& context, const FailureDetector& detector, ModuleId module, NodeId node) {
  NodeId best = kNoNode;
  // Sending a tail slows a machine's frames, so it is left to the one that is handing over, not to its twin.
  // But a late run cannot wait for that.
  NodeId leaving = kNoNode;
  for (const std::size_t slot : {0, 1}) {
    const std::vector<Holder>& holders = context.placement.holders[module];
    const auto is_late = [&](std::size_t one) {
      return detector.lag(module, computer(holders, one)) > kBlockTicks;
    };
    if (computer(holders, slot) != bound_for(holders, slot) && bound_for(holders, slot) == node) {
      // Its state is of use only if it is recent.
      if (!is_late(slot) ||
          detector.lag(module, computer(holders, slot)) <= detector.lag(module, computer(holders, 1 - slot)))
        leaving = computer(holders, slot);
    } else if (holders[slot].node == node && computer(holders, slot) != node) {
      // A keeper stays with its guest, since each change of source has blocks sent twice.
      if (!is_late(slot)) leaving = computer(holders, slot);
    } else if (!is_late(1 - slot) && context.placement.homes(context.run->plan, module)[slot] == node) {
      leaving = holders[slot].node;
    }
  }
  if (const Holder* own = context.placement.find(module, node);
      own != nullptr && own->visit == Visit::kStores) {
    const NodeId source = context.placement.computer(module, module % context.run->options.copies);
    if (detector.lag(module, source) <= kBlockTicks) leaving = source;
  }
  std::tuple<bool, bool, bool, bool, bool, bool, Tick, Tick> best_merit;
  for (const Holder& holder : context.placement.holders[module]) {
    const CopyStatus* status = detector.status(module, holder.node);
    if (holder.node == node || status == nullptr) continue;
    const bool current = detector.has_saved_state(module, holder.node) ||
                         head_start_serves(context, detector, *status, holder.node, node);
    const std::tuple merit(!detector.link_broken(node, holder.node), current, !detector.overdue(holder.node),
                           current && holder.node == leaving && !detector.suspected(leaving),
                           current && status->live && !status->follows, detector.healthy(holder.node),
                           status->held, status->computed);
    if (best != kNoNode && merit <= best_merit) continue;
    best = holder.node;
    best_merit = merit;
  }
  return best;
}

}  // namespace myelin
