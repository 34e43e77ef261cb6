#include "control/repair/draining.h"

#include <fmt/core.h>

#include "control/balancing/outlook.h"
#include "control/repair/memory_budget.h"
#include "control/repair/spared_past.h"

namespace myelin {
namespace {

// Narrows the nodes down, and remembers the first requirement that none of them met.
class Candidates {
 public:
  Candidates(const RunContext& context, const FailureDetector& detector, NodeId leaving) {
    for (NodeId node = 0; node < context.run->nodes.size(); ++node) {
      if (node != leaving && detector.healthy(node) && !context.progress.is_draining(node))
        nodes_.push_back(node);
    }
  }

  void require(const char* requirement, const auto& met) {
    std::erase_if(nodes_, [&](NodeId node) { return !met(node); });
    if (nodes_.empty() && unmet == nullptr) unmet = requirement;
  }
  NodeId best(const auto& cost) const {
    return nodes_.empty() ? kNoNode : std::ranges::min(nodes_, {}, cost);
  }

  const char* unmet = nullptr;

 private:
  std::vector<NodeId> nodes_;
};

Candidates candidates_for_seat(const RunContext& context, const FailureDetector& detector, NodeId member) {
  const FailureDomains& domains = context.run->domains;
  std::vector<NodeId> staying = context.members;
  std::erase(staying, member);
  Candidates candidates(context, detector, member);
  candidates.require("is on a machine without a seat", [&](NodeId node) {
    return std::ranges::none_of(staying, [&](NodeId other) { return domains.same_machine(node, other); });
  });
  candidates.require("would keep the seats in as many zones", [&](NodeId node) {
    return domains.lost_with(node, staying) <= domains.lost_with(member, staying);
  });
  return candidates;
}

class Rehoming {
 public:
  Rehoming(const RunContext& context, const FailureDetector& detector, std::span<const NodeId> leaving)
      : context_(context), run_(*context.run), detector_(detector), memory_(context, detector) {
    const auto leaves = [&](NodeId node) { return std::ranges::count(leaving, node) > 0; };
    const Placement& placement = context.placement;
    work_.resize(run_.nodes.size());
    for (ModuleId module = 0; module < placement.holders.size(); ++module) {
      for (const NodeId home : std::span(placement.homes(run_.plan, module)).first(run_.options.copies))
        work_[home] += run_.plan.work[module];
    }
    for (ModuleId module = 0; module < placement.holders.size(); ++module) {
      const Homes& old = placement.homes(run_.plan, module);
      Homes homes = old;
      for (const std::size_t slot : {0, 1}) {
        const NodeId holder = placement.holders[module][slot].node;
        const NodeId twin = placement.holders[module][1 - slot].node;
        if (leaves(homes[slot])) {
          rehome(module, homes, slot, homes[slot]);
        } else if (leaves(holder) && !can_hand_back(holder, twin, homes, slot)) {
          // A home that has taken the other slot keeps that.
          if (homes[slot] == twin) std::swap(homes[0], homes[1]);
          rehome(module, homes, slot, holder);
        }
      }
      if (homes != old) place.moves.push_back({module, placement.holders[module], std::move(homes)});
    }
  }

  entry::Place place;
  std::string obstacle;

 private:
  double load_with(double work, NodeId node) const { return (work_[node] + work) / run_.nodes[node].threads; }

  // Whether the repair of the placement will give a substitute's slot to its home.
  bool can_hand_back(NodeId substitute, NodeId twin, const Homes& homes, std::size_t slot) const {
    const FailureDomains& domains = run_.domains;
    const NodeId home = homes[slot];
    const NodeId twins_home = homes[1 - slot];
    const bool twin_goes_home = detector_.healthy(twins_home) && domains.apart(home, twins_home) &&
                                !domains.same_machine(twins_home, substitute);
    const bool suits_twin =
        !domains.same_machine(home, twin) && (domains.apart(home, twin) || !domains.apart(substitute, twin));
    return detector_.healthy(home) && (suits_twin || twin_goes_home);
  }

  void rehome(ModuleId module, Homes& homes, std::size_t slot, NodeId leaving) {
    const FailureDomains& domains = run_.domains;
    std::vector<NodeId> twins{homes[1 - slot], context_.placement.holders[module][1 - slot].node};
    std::erase(twins, leaving);
    const bool computes = slot < run_.options.copies;
    const double work = computes ? run_.plan.work[module] : 0;
    Candidates candidates(context_, detector_, leaving);
    candidates.require("is on another machine than the other copy", [&](NodeId node) {
      return std::ranges::none_of(twins, [&](NodeId twin) { return domains.same_machine(node, twin); });
    });
    candidates.require("is in another zone than the other copy", [&](NodeId node) {
      return domains.lost_with(node, twins) <= domains.lost_with(leaving, twins);
    });
    candidates.require("has the memory",
                       [&](NodeId node) { return !computes || memory_.fits(module, node); });
    candidates.require("has the threads to keep the pace", [&](NodeId node) {
      return !computes || !run_.options.paced ||
             load_with(work, node) <= std::max(kFullLoad, load_with(0, leaving));
    });
    const NodeId heir = candidates.best([&](NodeId node) {
      return std::tuple(domains.lost_with(node, twins), detector_.ever_slow(node), load_with(work, node));
    });
    if (heir == kNoNode) {
      obstacle = fmt::format("no node can take over module {}, since none {}", run_.model.part_name(module),
                             candidates.unmet);
      return;
    }
    homes[slot] = heir;
    work_[heir] += work;
    if (computes) memory_.take(module, heir);
  }

  const RunContext& context_;
  const Blueprint& run_;
  const FailureDetector& detector_;
  MemoryBudget memory_;
  std::vector<double> work_;  // by node, of the copies that are at home there
};

// It is the only holder outside the zone of the two that stay, and no other node could be.
bool is_last_in_second_zone(const RunContext& context, const FailureDetector& detector, ModuleId module,
                            NodeId node) {
  const FailureDomains& domains = context.run->domains;
  const std::vector<NodeId> staying = context.placement.staying(module);
  return !domains.spread(staying) && domains.apart(node, staying[0]) &&
         std::ranges::all_of(detector.storing_apart_from(staying[0]),
                             [&](NodeId other) { return other == node; });
}

// The first thing that has yet to happen before the node is free. Empty if there is none.
std::string next_step_of_departure(const RunContext& context, const FailureDetector& detector, NodeId node) {
  const Placement& placement = context.placement;
  for (ModuleId module = 0; module < placement.holders.size(); ++module) {
    if (placement.find(module, node) != nullptr || placement.reserve(module) == node ||
        std::ranges::count(placement.homes(context.run->plan, module), node) > 0)
      return "no node has taken over module " + context.run->model.part_name(module);
    // Any node may have the old chunks that a holder still lacks.
    for (const NodeId holder : placement.staying(module)) {
      const CopyStatus* status = detector.status(module, holder);
      if (status == nullptr || status->gap_from >= status->gap_to) continue;
      // Two other holders have them, so it will not copy them.
      if (spared_past(context, detector, module, holder) >= status->gap_to) continue;
      return fmt::format("{} lacks old ticks of module {}", context.run->nodes[holder].name,
                         context.run->model.part_name(module));
    }
  }
  if (!members_are_whole(context, detector))
    return "a member of the input log does not vote, or lacks old entries";
  if (std::ranges::count(context.members, node) > 0)
    return "no node has taken over its seat at the input log";
  return context.progress.is_draining(node) ? "" : "the input log has not noted the drain";
}

}  // namespace

entry::Place rehome_from_draining(const RunContext& context, const FailureDetector& detector) {
  if (context.progress.draining.empty() || context.progress.over()) return {};
  return Rehoming(context, detector, context.progress.draining).place;
}

NodeId heir_to_seat(const RunContext& context, const FailureDetector& detector, NodeId member) {
  std::vector<int> held(context.run->nodes.size());
  for (const std::vector<Holder>& holders : context.placement.holders) {
    for (const Holder& holder : holders) ++held[holder.node];
  }
  return candidates_for_seat(context, detector, member).best([&](NodeId node) {
    return std::pair(!detector.steady(node), held[node]);
  });
}

bool members_are_whole(const RunContext& context, const FailureDetector& detector) {
  return std::ranges::all_of(context.members, [&](NodeId member) {
    return detector.up(member) && detector.report(member)->voting && detector.report(member)->log_gap == 0;
  });
}

std::string obstacle_to_leaving(const RunContext& context, const FailureDetector& detector, NodeId node) {
  if (std::ranges::count(context.members, node) > 0) {
    if (const char* unmet = candidates_for_seat(context, detector, node).unmet)
      return fmt::format("no node can take over its seat at the input log, since none {}", unmet);
  }
  for (const NodeId member : context.members) {
    if (!detector.up(member) || !detector.report(member)->trouble.empty())
      return fmt::format("{} has failed, and still has a seat at the input log",
                         context.run->nodes[member].name);
  }
  for (ModuleId module = 0; module < context.placement.holders.size(); ++module) {
    const auto can_store = [&](NodeId holder) { return holder == node || detector.can_store(holder); };
    if (context.placement.find(module, node) == nullptr) continue;
    const std::string name = context.run->model.part_name(module);
    if (!std::ranges::all_of(context.placement.staying(module), can_store))
      return fmt::format("another holder of module {} has failed", name);
    if (is_last_in_second_zone(context, detector, module, node))
      return fmt::format(
          "no node can take over module {}, since none is in another zone than its other copies", name);
  }
  return Rehoming(context, detector, std::array{node}).obstacle;
}

msg::Departure departure_of(const RunContext& context, const FailureDetector& detector, NodeId node) {
  msg::Departure departure{.awaited = next_step_of_departure(context, detector, node)};
  if (departure.awaited.empty()) return {.done = true};
  departure.obstacle = obstacle_to_leaving(context, detector, node);
  for (const NodeId member : context.members) {
    if (detector.up(member)) departure.headway -= detector.report(member)->log_gap;
  }
  for (ModuleId module = 0; module < context.placement.holders.size(); ++module) {
    const bool has_it = context.placement.find(module, node) != nullptr;
    departure.headway -= has_it ? 1 : 0;
    for (const Holder& holder : context.placement.holders[module]) {
      const CopyStatus* status = detector.status(module, holder.node);
      if (status == nullptr) continue;
      if (status->gap_from < status->gap_to) departure.headway += status->gap_from;
      departure.headway -= status->lists_lacking;
      // Building a large module takes as long as it takes.
      if (has_it && holder.computes && !status->live && detector.healthy(holder.node))
        departure.awaited.clear();
    }
  }
  return departure;
}

}  // namespace myelin
