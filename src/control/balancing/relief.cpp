#include "control/balancing/relief.h"

#include <fmt/format.h>

#include <algorithm>

#include "control/repair/memory_budget.h"

namespace myelin {
namespace {

// A copy goes only where a tick will take at most this share of what it takes now, so it will not want back.
constexpr double kNotablyLess = 0.8;
// A node whose round trip is this many times both the usual one's and a spare's is replaced by that spare.
constexpr double kFarTooLong = 2;

struct Resident {
  ModuleId module;
  std::size_t slot;
};

class Relief {
 public:
  Relief(const RunContext& context, const FailureDetector& detector, const Trends& trends)
      : context_(context),
        run_(*context.run),
        detector_(detector),
        trends_(trends),
        least_(context, trends.least),
        most_(context, trends.most),
        memory_(context, detector),
        residents_(run_.nodes.size()),
        moved_(context.placement.holders.size()) {
    for (ModuleId module = 0; module < moved_.size(); ++module) {
      for (std::size_t slot = 0; slot < run_.options.copies; ++slot)
        residents_[least_.node_of(module, slot)].push_back({module, slot});
    }
  }

  Rebalancing find() {
    for (ModuleId module = 0; module < moved_.size(); ++module) give_up_unfit_home(module);
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < run_.nodes.size(); ++node) {
      if (detector_.healthy(node) && !residents_[node].empty()) nodes.push_back(node);
    }
    std::ranges::stable_sort(nodes, std::greater(), [&](NodeId node) { return least_.load(node); });
    for (const NodeId node : nodes) {
      if (!replace_if_distant(node) && least_.load(node) > kFullLoad) unload(node);
    }
    return std::move(found_);
  }

  Rebalancing replace_slow() {
    for (NodeId node = 0; node < run_.nodes.size(); ++node) {
      const auto has_no_better_home = [&](Resident copy) {
        return !detector_.healthy(homes(copy.module)[copy.slot]);
      };
      if (detector_.only_trails(node) && std::ranges::all_of(residents_[node], has_no_better_home))
        replace(node, INFINITY, "that node is too slow");
    }
    return std::move(found_);
  }

 private:
  const std::vector<Holder>& holders(ModuleId module) const { return context_.placement.holders[module]; }
  bool pinned(ModuleId module) const { return !run_.model.module_of(module).nodes.empty(); }
  const Homes& homes(ModuleId module) const { return context_.placement.homes(run_.plan, module); }

  void decide(entry::Move move, std::string reason) {
    moved_[move.module] = true;
    found_.place.moves.push_back(std::move(move));
    found_.reasons.push_back(std::move(reason));
  }

  void give_homes(ModuleId module, Homes homes, std::string reason) {
    decide({module, holders(module), std::move(homes)}, std::move(reason));
  }

  void give_up_unfit_home(ModuleId module) {
    // One that was too slow is tried again later.
    const auto waits_in_vain = [&](const Holder& third) {
      return third.computes && !third.helps && trends_.unfit[third.node] && !detector_.ever_slow(third.node);
    };
    const std::span<const Holder> extras = context_.placement.extras(module);
    const auto third = std::ranges::find_if(extras, waits_in_vain);
    if (pinned(module) || third == extras.end()) return;
    const std::string name = run_.model.part_name(module);
    if (std::ranges::count(homes(module), third->node) > 0) {
      return give_homes(module, context_.placement.staying(module),
                        fmt::format("module {} stays where it is: its home does not keep up", name));
    }
    entry::Move without_heir{module, holders(module)};
    std::erase(without_heir.holders, *third);
    decide(std::move(without_heir), fmt::format("module {} does not move to {}, which does not keep up", name,
                                                run_.nodes[third->node].name));
  }

  // One copy of a module at a time, so that the other is there to hide the hand-over.
  bool may_move(Resident copy, NodeId to) {
    const ModuleId module = copy.module;
    if (moved_[module] || trends_.resting[module] ||
        !std::ranges::all_of(context_.placement.extras(module), &Holder::helps) || pinned(module) ||
        trends_.unfit[to] || !detector_.healthy(to) || context_.progress.is_draining(to) ||
        detector_.ever_slow(to) || to == holders(module)[copy.slot].node)
      return false;
    const NodeId from = holders(module)[copy.slot].node;
    const auto apart = [&](NodeId twin) {
      return run_.domains.apart(from, twin) ? run_.domains.apart(to, twin)
                                            : !run_.domains.same_machine(to, twin);
    };
    const NodeId twin = holders(module)[1 - copy.slot].node;
    return detector_.healthy(twin) && apart(twin) && apart(homes(module)[1 - copy.slot]) &&
           memory_.fits(module, to);
  }

  void move(Resident copy, NodeId to, const std::string& why) {
    const NodeId from = least_.node_of(copy.module, copy.slot);
    least_.move(copy.module, copy.slot, to);
    most_.move(copy.module, copy.slot, to);
    memory_.take(copy.module, to);
    residents_[to].push_back(copy);
    entry::Move next{copy.module, holders(copy.module)};
    if (detector_.only_slow(from)) {
      std::erase_if(next.holders, [&](const Holder& helper) { return helper.node == to; });
      next.holders.push_back({to, true});
    } else {
      next.homes = homes(copy.module);
      next.homes[copy.slot] = to;
    }
    decide(std::move(next),
           fmt::format("module {} moves from {} to {}: {}", run_.model.part_name(copy.module),
                       run_.nodes[from].name, run_.nodes[to].name, why));
  }

  bool replace_if_distant(NodeId node) {
    const double round_trip = trends_.least.round_trip_ms[node];
    return trends_.pressed[node] && round_trip > kFarTooLong * trends_.least.usual_round_trip_ms &&
           replace(node, round_trip / kFarTooLong,
                   fmt::format("that node's round trip is {:.1f} ms", round_trip));
  }

  // All its modules go to one spare, so that their loops stay whole and their messages few.
  bool replace(NodeId node, double round_trip_under_ms, const std::string& why) {
    const std::vector<double>& round_trips = trends_.most.round_trip_ms;
    const auto rank = [&](NodeId spare) {
      return std::pair(std::ranges::count(context_.members, spare), round_trips[spare]);
    };
    NodeId best = kNoNode;
    for (NodeId spare = 0; spare < run_.nodes.size(); ++spare) {
      if (!is_spare(spare) || round_trips[spare] >= round_trip_under_ms) continue;
      double load = 0;
      for (const Resident copy : residents_[node]) load += most_.load_with(copy.module, copy.slot, spare);
      const bool takes_all = load <= kFullLoad && std::ranges::all_of(residents_[node], [&](Resident copy) {
                               return may_move(copy, spare);
                             });
      if (takes_all && (best == kNoNode || rank(spare) < rank(best))) best = spare;
    }
    if (best == kNoNode) return false;
    for (const Resident copy : residents_[node]) {
      if (may_move(copy, best)) move(copy, best, why);
    }
    return true;
  }

  // One that is about to be given modules is none.
  bool is_spare(NodeId node) const {
    for (ModuleId module = 0; module < moved_.size() && residents_[node].empty(); ++module) {
      if (std::ranges::count(std::span(homes(module)).first(run_.options.copies), node) > 0 ||
          std::ranges::count(holders(module), Holder{node, true}) > 0)
        return false;
    }
    return residents_[node].empty();
  }

  void unload(NodeId node) {
    const std::string why = fmt::format("that node needs {:.0f}% of its threads", 100 * least_.load(node));
    while (least_.load(node) > kNotablyLess * kFullLoad) {
      const auto best = best_move_from(node);
      if (!best) return;
      move(best->first, best->second, why);
    }
  }

  std::optional<std::pair<Resident, NodeId>> best_move_from(NodeId node) {
    const double load = least_.load(node);
    std::optional<std::pair<Resident, NodeId>> best;
    std::pair<bool, double> best_cost;
    for (const Resident copy : residents_[node]) {
      const double share =
          trends_.least.work[copy.module] * trends_.least.slowness[node] / run_.nodes[node].threads;
      // One that is a small part of even a fair share is not worth a hand-over.
      if (share < load / static_cast<double>(4 * residents_[node].size())) continue;
      const double loop_allowed = std::max(most_.loop_with(copy.module, copy.slot, node), kFullLoad);
      for (NodeId to = 0; to < run_.nodes.size(); ++to) {
        const double load_there = most_.load_with(copy.module, copy.slot, to);
        if (load_there > kNotablyLess * load || !may_move(copy, to)) continue;
        const double loop = most_.loop_with(copy.module, copy.slot, to);
        // A node with both first and second copies would hold up both sides if it stalled.
        const bool mixes = std::ranges::count(residents_[to], 1 - copy.slot, &Resident::slot) > 0;
        const std::pair cost(mixes, std::max(load - share, load_there) + loop);
        if (loop > loop_allowed || (best && cost >= best_cost)) continue;
        best = {copy, to};
        best_cost = cost;
      }
    }
    return best;
  }

  const RunContext& context_;
  const Blueprint& run_;
  const FailureDetector& detector_;
  const Trends& trends_;
  Outlook least_;
  Outlook most_;
  MemoryBudget memory_;
  std::vector<std::vector<Resident>>
      residents_;            // by node: its computing copies, with those that are to come
  std::vector<bool> moved_;  // by module
  Rebalancing found_;
};

}  // namespace

Rebalancing replace_slow_nodes(const RunContext& context, const FailureDetector& detector,
                               const Trends& trends) {
  return Relief(context, detector, trends).replace_slow();
}

Rebalancing find_relief(const RunContext& context, const FailureDetector& detector, const Trends& trends) {
  return Relief(context, detector, trends).find();
}

}  // namespace myelin
