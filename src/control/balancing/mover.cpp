#include "control/balancing/mover.h"

#include <fmt/ranges.h>

#include "control/repair/lodging.h"
#include "control/reports/relay_tree.h"

namespace myelin {
namespace {

// A host takes more from a busy guest, and the machine's network finds no free core. Shared machines that
// lost 3% at a third of a load lost about 20% at two thirds. See journal/bad-weather.md.
constexpr double kLostForMoreLoad = 0.3;

}  // namespace

Mover::Mover(const RunContext& leader, const FailureDetector& reports, const ShortLoops& short_loops,
             Restraint& held_back, Rebalancing& change)
    : context(leader),
      run(*leader.run),
      detector(reports),
      gauge(reports.capacity()),
      loops(short_loops),
      restraint(held_back),
      least(leader, reports, gauge.least_work()),
      most(leader, reports, gauge.most_work()),
      change_(change),
      memory_(context, detector),
      residents_(run.nodes.size()) {
  for (ModuleId module = 0; module < restraint.copies.size(); ++module) {
    for (std::size_t slot = 0; slot < run.options.copies; ++slot) {
      const NodeId node = least.node_of(module, slot);
      if (context.placement.find(module, node)->computes) residents_[node].push_back({module, slot});
    }
  }
  for (NodeId node = 0; node < run.nodes.size(); ++node) {
    if (detector.healthy(node) && !residents_[node].empty()) busy_.push_back(node);
  }
  for (const NodeId node : busy_) usual_load_ += least.load(node) / static_cast<double>(busy_.size());
}

double Mover::moved(const Copies& copies) const {
  double moved = 0;
  for (const CopyId copy : copies) moved = std::max(moved, restraint[copy].moved);
  return moved;
}

double Mover::sensitivity(NodeId node, const Copies& further) const {
  // What the tightest loop has to spare, for a sensitivity of 2, 1 and 0.75.
  constexpr double kLittleMs = 1.5;
  constexpr double kUsualMs = 3;
  constexpr double kPlentyMs = 4;
  const auto end_ms = [&](NodeId /*end*/) { return gauge.usual_round_trip_ms() / 4; };
  double spare_ms = kPlentyMs;
  for (const Copies* copies : {&residents_[node], &further}) {
    for (const CopyId copy : *copies) {
      const auto place = [&](ModuleId module) {
        return std::ranges::count(further, module, &CopyId::module) > 0 ? node : node_of({module, copy.slot});
      };
      for (const std::uint32_t loop : loops.through(copy.module)) {
        const LoopTimes times = times_of(loops.all()[loop], place, end_ms);
        if (times.on_wires_ms > 0) spare_ms = std::min(spare_ms, times.allowed_ms - times.on_wires_ms);
      }
    }
  }
  return kUsualMs / std::max(spare_ms, kLittleMs);
}

double Mover::weight(NodeId node) const { return std::pow(std::max(sensitivity(node), 1.0), 2); }

std::vector<Copies> Mover::groups_of(const Copies& copies) const {
  std::vector<Copies> groups;
  for (const CopyId copy : copies) {
    Copies joined{copy};
    std::erase_if(groups, [&](const Copies& group) {
      const auto is_tied = [&](CopyId other) { return least.in_short_loop(copy.module, other.module); };
      if (std::ranges::none_of(group, is_tied)) return false;
      joined.insert(joined.end() - 1, group.begin(), group.end());
      return true;
    });
    groups.push_back(std::move(joined));
  }
  std::ranges::stable_sort(groups, std::greater(), [&](const Copies& group) {
    double work = 0;
    for (const CopyId copy : group) work += gauge.least_work()[copy.module];
    return work;
  });
  return groups;
}

Situation Mover::now_on(NodeId node) const {
  const CapacityGauge::Machine& machine = gauge[node];
  return {least.load(node), machine.lost.sure(), machine.delay_ms.sure(), machine.trailing.sure(),
          sensitivity(node)};
}

Situation Mover::feared_on(NodeId node, const Copies& further) const {
  const CapacityGauge::Machine& machine = gauge[node];
  double load = least.load(node);
  for (const CopyId copy : further) load += node_of(copy) == node ? 0 : least.load_of(copy.module, node);
  const bool is_idle = residents_[node].empty();
  // An idle machine's figure is for a usual load. A busy one's threads lose time only while they want to run.
  const double known_at = std::max(is_idle ? usual_load_ : least.load(node), load / 2);
  const double lost = (is_idle ? machine.lost.feared() + machine.further_loss
                               : machine.lost.feared() * (load > known_at ? load / known_at : 1)) +
                      kLostForMoreLoad * std::max(load - known_at, 0.0);
  return {load, std::min(lost, 0.9), machine.delay_ms.feared(), machine.trailing.feared(),
          sensitivity(node, further)};
}

double Mover::drawbacks(const Copies& copies, NodeId to) const {
  constexpr double kOfASeat = 0.1;
  constexpr double kOfCompany = 0.05;
  constexpr double kOfAGuest = 0.05;
  double together = 0;
  for (const CopyId copy : copies) together = std::max(together, gauge.lost_together(to, twin_of(copy)));
  // A node with both first and second copies would hold up both sides if it stalled.
  const auto mixes = std::ranges::count(residents_[to], 1 - copies[0].slot, &CopyId::slot) > 0;
  return 2 * together + (std::ranges::count(context.members, to) > 0 ? kOfASeat : 0) +
         (residents_[to].empty() ? 0 : kOfCompany) + (mixes ? kOfCompany : 0) +
         (context.placement.staying(copies[0].module)[copies[0].slot] == to ? 0 : kOfAGuest);
}

// Each move takes from two machines' wires, and those that end first show whether more are needed.
bool Mover::may_begin_a_move() const { return restraint.moves_under_way < 2 + busy_.size() / 8; }

bool Mover::may_relieve(NodeId node, NodeId from) const {
  // The members of a large run have enough to do.
  if (is_large(run) && std::ranges::count(context.members, node) > 0) return false;
  return node != from && may_take(node) && gauge[node].known && !gauge.share_cores(node, from);
}

bool Mover::may_take(NodeId node) const {
  return !restraint.rests[node] && !restraint.moving[node] && detector.steady(node) &&
         !detector.overdue(node);
}

bool Mover::is_cheap_to_move(CopyId copy) const {
  return can_lodge(context, copy.module, copy.slot) && is_light(run, copy.module);
}

bool Mover::have_room(const Copies& copies, NodeId to) const {
  const auto may_lodge = [&](CopyId copy) {
    const auto pending = std::ranges::find(change_.place.moves, copy.module, &entry::Move::module);
    const std::vector<Holder>& holders =
        pending != change_.place.moves.end() ? pending->holders : context.placement.holders[copy.module];
    return can_lodge_on(context, detector, holders, copy.slot, to);
  };
  if (!std::ranges::all_of(copies, may_lodge)) return false;
  MemoryBudget memory = memory_;
  return std::ranges::all_of(copies, [&](CopyId copy) {
    const bool fits = memory.fits(copy.module, to);
    memory.take(copy.module, to);
    return fits;
  });
}

void Mover::move(const Copies& copies, NodeId to, std::string_view why) {
  const NodeId from = node_of(copies[0]);
  std::vector<std::string> names;
  for (const CopyId copy : copies) names.push_back(run.model.part_name(copy.module));
  change_.reasons.push_back(fmt::format(
      "the computing of {} moves from {} to {}: {}that node {}; there it {}", fmt::join(names, ", "),
      run.nodes[from].name, run.nodes[to].name, why.empty() ? "" : fmt::format("{}; ", why),
      now_on(from).describe(), feared_on(to, copies).describe()));
  for (const CopyId copy : copies) {
    lodge(holders_in(change_.place, context.placement, copy.module), copy.slot, to);
    least.move(copy.module, copy.slot, to);
    most.move(copy.module, copy.slot, to);
    memory_.take(copy.module, to);
    ++restraint[copy].moved;
  }
  restraint.moving[from] = restraint.moving[to] = true;
  ++restraint.moves_under_way;
}

std::vector<Holder>& holders_in(entry::Place& place, const Placement& placement, ModuleId module) {
  const auto found = std::ranges::find(place.moves, module, &entry::Move::module);
  return (found != place.moves.end() ? *found : place.moves.emplace_back(module, placement.holders[module]))
      .holders;
}

}  // namespace myelin
