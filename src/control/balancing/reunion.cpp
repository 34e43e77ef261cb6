#include "control/balancing/reunion.h"

#include <map>

namespace myelin {
namespace {

// Of Restraint::Copy::moved, 10 s after a single move.
constexpr double kRested = 0.8;
constexpr double kStallsOfAGoodMachine = 0.25;

std::map<NodeId, Copies> by_node(const Mover& mover, const Copies& copies) {
  std::map<NodeId, Copies> pieces;
  for (const CopyId copy : copies) pieces[mover.node_of(copy)].push_back(copy);
  return pieces;
}

// For each keeper whose copies are apart, and could all move now.
std::vector<Copies> scattered_copies(const Mover& mover) {
  std::map<NodeId, Copies> by_keeper;
  for (const NodeId node : mover.busy_nodes()) {
    for (const CopyId copy : mover.residents(node)) {
      if (!mover.restraint[copy].stays_apart && mover.is_cheap_to_move(copy))
        by_keeper[mover.context.placement.staying(copy.module)[copy.slot]].push_back(copy);
    }
  }
  std::vector<Copies> found;
  for (auto& [keeper, copies] : by_keeper) {
    const auto is_elsewhere = [&, first = mover.node_of(copies[0])](CopyId copy) {
      return mover.node_of(copy) != first;
    };
    const auto is_moving = [&](CopyId copy) { return mover.restraint.moving[mover.node_of(copy)]; };
    if (std::ranges::any_of(copies, is_elsewhere) && std::ranges::none_of(copies, is_moving))
      found.push_back(std::move(copies));
  }
  return found;
}

// To the best machine that then has no more than those stalls. It may have some of them already.
bool gather(Mover& mover, const Copies& copies, double most_stalls, bool may_share, std::string_view why,
            double most_load = kFullLoad) {
  // Of strain. So the larger part stays, unless another machine is clearly better.
  constexpr double kOfMovingAll = 0.2;
  const auto count = [](const Copies& some) { return static_cast<double>(some.size()); };
  std::pair<double, NodeId> best{INFINITY, kNoNode};
  for (NodeId to = 0; to < mover.run.nodes.size(); ++to) {
    if (!mover.may_take(to) || !mover.gauge[to].known) continue;
    Copies coming = copies;
    const std::size_t there_already =
        std::erase_if(coming, [&](CopyId copy) { return mover.node_of(copy) == to; });
    Situation there = mover.feared_on(to, coming);
    there.load = mover.most.load(to);
    for (const CopyId copy : coming) there.load += mover.most.load_of(copy.module, to);
    if (there.stalls() > most_stalls || there.load > most_load || there.trails() ||
        (!may_share && mover.residents(to).size() > there_already))
      continue;
    const double cost =
        there.strain() + mover.drawbacks(coming, to) + kOfMovingAll * count(coming) / count(copies);
    if (cost < best.first && mover.have_room(coming, to)) best = {cost, to};
  }
  if (best.second == kNoNode) return false;
  for (const auto& [node, piece] : by_node(mover, copies)) {
    if (node != best.second) mover.move(piece, best.second, why);
  }
  return true;
}

}  // namespace

void mend_cut_loops(Mover& mover) {
  constexpr std::string_view kWhy = "a short loop is cut";
  for (const Copies& copies : scattered_copies(mover)) {
    for (const Copies& group : mover.groups_of(copies)) {
      const std::map<NodeId, Copies> pieces = by_node(mover, group);
      const auto is_moving = [&](CopyId copy) { return mover.restraint.moving[mover.node_of(copy)]; };
      if (pieces.size() == 1 || !mover.may_begin_a_move() || std::ranges::any_of(copies, is_moving)) continue;
      // The loop is as slow as its worst machine already.
      double most_stalls = Situation::kBearableStalls;
      for (const auto& [node, piece] : pieces)
        most_stalls = std::max(most_stalls, mover.feared_on(node, group).stalls());
      if (!gather(mover, copies, Situation::kBearableStalls, false, kWhy))
        gather(mover, group, most_stalls, true, kWhy);
    }
  }
}

void join_cut_loops(Mover& mover) {
  // Well under the load at which the loop would be cut again.
  constexpr double kMostLoad = 0.7;
  for (const ShortLoops::Loop& loop : mover.loops.all()) {
    for (std::size_t slot = 0; loop.reach <= kShortLoopTicks && slot < mover.run.options.copies; ++slot) {
      const NodeId one = mover.node_of({loop.hops[0].source, slot});
      const NodeId other = mover.node_of({loop.hops[0].target, slot});
      if (one == other || !mover.may_begin_a_move() || mover.restraint.moving[one] ||
          mover.restraint.moving[other] || std::min(mover.sensitivity(one), mover.sensitivity(other)) <= 1)
        continue;
      Copies group;
      for (const ModuleId module : mover.loops.tied_to(loop.hops[0].source, [&](ModuleId tied) {
             return mover.node_of({tied, slot}) == one || mover.node_of({tied, slot}) == other;
           }))
        group.push_back({module, slot});
      if (mover.moved(group) > kRested ||
          !std::ranges::all_of(group, std::bind_front(&Mover::is_cheap_to_move, &mover)) ||
          !gather(mover, group, kStallsOfAGoodMachine, true,
                  "a short loop has too little time between machines", kMostLoad))
        continue;
      // Those of the keeper that has most of them still belong together.
      const auto keeper = [&](CopyId copy) { return mover.context.placement.staying(copy.module)[slot]; };
      const NodeId main = keeper(std::ranges::max(
          group, {}, [&](CopyId copy) { return std::ranges::count(group, keeper(copy), keeper); }));
      for (const CopyId copy : group) mover.restraint[copy].stays_apart |= keeper(copy) != main;
    }
  }
}

void reunite_copies(Mover& mover) {
  for (const Copies& copies : scattered_copies(mover)) {
    if (mover.restraint.moves_under_way == 0 && mover.moved(copies) <= kRested)
      gather(mover, copies, kStallsOfAGoodMachine, false, "its keeper's copies are apart");
  }
}

}  // namespace myelin
