#include "control/balancing/relief.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "control/balancing/outlook.h"
#include "control/repair/lodging.h"
#include "control/repair/memory_budget.h"

namespace myelin {
namespace {

// Of strain. It is about what a tenth of a half-full machine's time is worth.
constexpr double kLeastGain = 0.25;
constexpr double kGainAfterAMove = 1.5;  // times as much
// A single copy goes only where a tick will take at most this share of what it takes now, so it will not want
// back.
constexpr double kNotablyLess = 0.8;

// A machine with the copies that it has, or would have.
struct Situation {
  double load = 0;  // the share of its threads that they need, if it loses nothing
  double lost = 0;
  double delay_ms = 0;
  double trailing = 0;

  // How likely they are to fall behind. At 1 they mostly do. Lost time counts twice over: it leaves less for
  // the work, and it comes in stalls, which hold up ticks and frames however little there is to do.
  double strain() const {
    constexpr double kEasyLoad = 0.35;  // of the engine alone: frames and messages add up to half as much
    const double busy = load / (1 - lost);
    const double pressure = busy <= 1 ? std::max(busy - kEasyLoad, 0.0) : 1 - kEasyLoad + std::log(busy);
    return stalls() + 1.5 * pressure + trailing / 2;
  }
  // They make most of a long round trip, and are not to count twice.
  double stalls() const {
    constexpr double kShortLoopMs = 6;
    return std::max(2 * lost, delay_ms / kShortLoopMs);
  }
  // While the run keeps time, a faster spare would gain such a machine's copies nothing.
  bool is_sound() const {
    constexpr double kFewStalls = 0.1;
    return load / (1 - lost) <= kFullLoad && stalls() <= kFewStalls && !trails();
  }
  bool trails() const { return trailing > 0.5; }
  std::string describe() const {
    return fmt::format("needs {:.0f}% of its threads, loses {:.0f}% of its time{}{}", 100 * load, 100 * lost,
                       delay_ms >= 0.05 ? fmt::format(", adds {:.1f} ms to a round trip", delay_ms) : "",
                       trails() ? ", trails" : "");
  }
};

// A bad machine holds copies up however little it has to do, so little is won by trading it for another.
bool is_fit_successor(const Situation& there, const Situation& here) {
  constexpr double kBearableStalls = 0.35;
  constexpr double kFarFewer = 0.6;
  return there.stalls() <= std::max(kBearableStalls, kFarFewer * here.stalls());
}

class Relief {
 public:
  Relief(const RunContext& context, const FailureDetector& detector, Restraint& restraint,
         Rebalancing& change)
      : context_(context),
        run_(*context.run),
        detector_(detector),
        gauge_(detector.capacity()),
        restraint_(restraint),
        change_(change),
        least_(context, detector, gauge_.least_work()),
        most_(context, detector, gauge_.most_work()),
        memory_(context, detector),
        residents_(run_.nodes.size()) {
    for (ModuleId module = 0; module < restraint_.moved.size(); ++module) {
      for (std::size_t slot = 0; slot < run_.options.copies; ++slot) {
        const NodeId node = least_.node_of(module, slot);
        if (context.placement.find(module, node)->computes) residents_[node].push_back({module, slot});
      }
    }
  }

  void find() {
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < run_.nodes.size(); ++node) {
      if (detector_.healthy(node) && !residents_[node].empty()) nodes.push_back(node);
    }
    find_usual_loss(nodes);
    // Each move takes from two machines' wires, and those that end first show whether more are needed.
    const std::size_t most_moves = 2 + nodes.size() / 8;
    std::vector<double> urgencies(run_.nodes.size());
    for (const NodeId node : nodes) urgencies[node] = urgency(node);
    std::ranges::stable_sort(nodes, std::greater(), [&](NodeId node) { return urgencies[node]; });
    for (const NodeId node : nodes) {
      if (restraint_.moves_under_way >= most_moves) return;
      if (!restraint_.moving[node] && !leave(node)) unload(node);
    }
  }

 private:
  using Copies = std::vector<CopyId>;

  // What even the better busy machines lose, a spare will too once it is busy: to the node's other threads,
  // or to a host that has too much to do. One pair alone says nothing of that.
  void find_usual_loss(const std::vector<NodeId>& busy) {
    if (busy.size() < 4) return;
    std::vector<double> losses;
    losses.reserve(busy.size());
    for (const NodeId node : busy) losses.push_back(gauge_[node].lost.sure());
    std::ranges::sort(losses);
    usual_loss_ = losses[losses.size() / 4];
  }

  Situation now_on(NodeId node) const {
    const CapacityGauge::Machine& machine = gauge_[node];
    return {least_.load(node), machine.lost.sure(), machine.delay_ms.sure(), machine.trailing.sure()};
  }
  Situation feared_on(NodeId node, const Copies& further) const {
    const CapacityGauge::Machine& machine = gauge_[node];
    double load = least_.load(node);
    for (const auto [module, slot] : further) load += least_.load_of(module, node);
    const double lost = machine.lost.feared() + (residents_[node].empty() ? usual_loss_ : 0);
    return {load, std::min(lost, 0.9), machine.delay_ms.feared(), machine.trailing.feared()};
  }

  NodeId twin_of(CopyId copy) const { return least_.node_of(copy.module, 1 - copy.slot); }
  // A tick is late only if both copies are.
  double urgency(NodeId node) const {
    double of_twins = 0;
    for (const CopyId copy : residents_[node]) of_twins = std::max(of_twins, now_on(twin_of(copy)).strain());
    return now_on(node).strain() * (1 + of_twins);
  }

  bool may_take(NodeId node) const {
    return !restraint_.rests[node] && !restraint_.moving[node] && detector_.steady(node) &&
           !detector_.overdue(node);
  }
  bool may_move(CopyId copy, NodeId to) {
    const auto pending = std::ranges::find(change_.place.moves, copy.module, &entry::Move::module);
    const std::vector<Holder>& holders =
        pending != change_.place.moves.end() ? pending->holders : context_.placement.holders[copy.module];
    return can_lodge_on(context_, detector_, holders, copy.slot, to) && memory_.fits(copy.module, to);
  }
  bool have_room(const Copies& copies, NodeId to) {
    if (!std::ranges::all_of(copies, [&](CopyId copy) { return may_move(copy, to); })) return false;
    MemoryBudget memory = memory_;
    return std::ranges::all_of(copies, [&](CopyId copy) {
      const bool fits = memory.fits(copy.module, to);
      memory.take(copy.module, to);
      return fits;
    });
  }
  double least_gain(const Copies& copies) const {
    double moved = context_.far_behind() ? 2 : 0;
    for (const CopyId copy : copies) moved = std::max(moved, restraint_.moved[copy.module][copy.slot]);
    return kLeastGain * std::pow(kGainAfterAMove, moved);
  }

  // What speaks against a machine that is good enough.
  double drawbacks(const Copies& copies, NodeId to) const {
    constexpr double kOfASeat = 0.1;
    constexpr double kOfCompany = 0.05;
    constexpr double kOfAGuest = 0.05;
    double together = 0;
    for (const CopyId copy : copies) together = std::max(together, gauge_.lost_together(to, twin_of(copy)));
    // A node with both first and second copies would hold up both sides if it stalled.
    const auto mixes = std::ranges::count(residents_[to], 1 - copies[0].slot, &CopyId::slot) > 0;
    return 2 * together + (std::ranges::count(context_.members, to) > 0 ? kOfASeat : 0) +
           (residents_[to].empty() ? 0 : kOfCompany) + (mixes ? kOfCompany : 0) +
           (context_.placement.staying(copies[0].module)[copies[0].slot] == to ? 0 : kOfAGuest);
  }

  // All its copies go to one machine, so that their loops stay whole and their messages few.
  bool leave(NodeId node) {
    const CapacityGauge::Machine& machine = gauge_[node];
    const Situation here = now_on(node);
    // What a module has learnt takes longer to send than most spells last.
    const bool lasts =
        Situation{here.load, machine.lost.past(), machine.delay_ms.past(), machine.trailing.past()}.strain() >
        kNotablyLess * here.strain();
    Copies copies = residents_[node];
    std::erase_if(copies, [&](CopyId copy) {
      return !can_lodge(context_, copy.module, copy.slot) || !(lasts || is_light(run_, copy.module));
    });
    const double needed = least_gain(copies);
    if (copies.empty() || here.strain() <= needed) return false;
    const auto twin_keeps_time = [&](CopyId copy) {
      return detector_.lag(copy.module, twin_of(copy)) <= kBlockTicks;
    };
    if (here.is_sound() && std::ranges::all_of(copies, twin_keeps_time)) return false;

    std::pair<double, NodeId> best{-INFINITY, kNoNode};
    for (NodeId to = 0; to < run_.nodes.size(); ++to) {
      if (to == node || !may_take(to) || !gauge_[to].known || gauge_.share_cores(node, to)) continue;
      const Situation feared = feared_on(to, copies);
      if (!is_fit_successor(feared, here)) continue;
      const double there = feared.strain();
      const double harm = (there - feared_on(to, {}).strain()) * static_cast<double>(residents_[to].size()) /
                          static_cast<double>(copies.size());
      const double gain = here.strain() - there - harm;
      if (gain <= needed || gain <= best.first) continue;
      if (const double merit = gain - drawbacks(copies, to); merit > best.first && have_room(copies, to))
        best = {merit, to};
    }
    if (best.second != kNoNode) move(copies, node, best.second);
    return best.second != kNoNode;
  }

  // A node is relieved for the least work that it has lately had, and another is given more only if it has
  // room for the most. So neither a burst nor a travelling wave moves anything.
  void unload(NodeId node) {
    const double had = 1 - std::min(gauge_[node].lost.sure(), gauge_[node].lost.past());
    const double load = least_.load(node) / had;
    if (load <= kFullLoad) return;
    // Its copies would stay apart for good, so it first has the chance to recover, or to find a spare for
    // all.
    constexpr Nanos kFullFor = 2 * kSecond;
    auto& [since, last] = restraint_.full[node];
    if (std::exchange(last, context_.now) < context_.now - kFullFor / 4) since = context_.now;
    if (context_.now < since + kFullFor) return;
    std::optional<std::pair<CopyId, NodeId>> best;
    double best_cost = INFINITY;
    for (const CopyId copy : residents_[node]) {
      const double share = least_.load_of(copy.module, node) / had;
      // One that is a small part of even a fair share is not worth a move.
      if (share < load / static_cast<double>(4 * residents_[node].size()) ||
          restraint_.moved[copy.module][copy.slot] > kRested || !can_lodge(context_, copy.module, copy.slot))
        continue;
      const double loop_allowed = std::max(most_.loop_with(copy.module, copy.slot, node), kFullLoad);
      for (NodeId to = 0; to < run_.nodes.size(); ++to) {
        if (to == node || !may_take(to)) continue;
        const bool is_alike = gauge_.share_cores(node, to);
        if (!is_alike && !is_fit_successor(feared_on(to, {}), now_on(node))) continue;
        const double lost = is_alike ? 1 - had : feared_on(to, {}).lost;
        const double load_there = most_.load_with(copy.module, copy.slot, to) / (1 - lost);
        if (load_there > kNotablyLess * load) continue;
        const double loop = most_.loop_with(copy.module, copy.slot, to);
        const double cost = std::max(load - share, load_there) + loop + 2 * lost + drawbacks({copy}, to);
        if (loop > loop_allowed || cost >= best_cost || !may_move(copy, to)) continue;
        best = {copy, to};
        best_cost = cost;
      }
    }
    if (best) move({best->first}, node, best->second);
  }

  void move(const Copies& copies, NodeId from, NodeId to) {
    std::vector<std::string> names;
    for (const CopyId copy : copies) names.push_back(run_.model.part_name(copy.module));
    change_.reasons.push_back(
        fmt::format("the computing of {} moves from {} to {}: that node {}; there it {}",
                    fmt::join(names, ", "), run_.nodes[from].name, run_.nodes[to].name,
                    now_on(from).describe(), feared_on(to, copies).describe()));
    for (const CopyId copy : copies) {
      lodge(holders_in(change_.place, context_.placement, copy.module), copy.slot, to);
      least_.move(copy.module, copy.slot, to);
      most_.move(copy.module, copy.slot, to);
      memory_.take(copy.module, to);
      ++restraint_.moved[copy.module][copy.slot];
    }
    restraint_.moving[from] = restraint_.moving[to] = true;
    ++restraint_.moves_under_way;
  }

  // Of Restraint::moved, a minute after a move.
  static constexpr double kRested = 1.0 / 4;

  const RunContext& context_;
  const Blueprint& run_;
  const FailureDetector& detector_;
  const CapacityGauge& gauge_;
  Restraint& restraint_;
  Rebalancing& change_;
  Outlook least_;
  Outlook most_;
  MemoryBudget memory_;
  std::vector<Copies> residents_;  // by node: the copies that it computes, or is about to
  double usual_loss_ = 0;
};

}  // namespace

void find_relief(const RunContext& context, const FailureDetector& detector, Restraint& restraint,
                 Rebalancing& change) {
  Relief(context, detector, restraint, change).find();
}

std::vector<Holder>& holders_in(entry::Place& place, const Placement& placement, ModuleId module) {
  const auto found = std::ranges::find(place.moves, module, &entry::Move::module);
  return (found != place.moves.end() ? *found : place.moves.emplace_back(module, placement.holders[module]))
      .holders;
}

}  // namespace myelin
