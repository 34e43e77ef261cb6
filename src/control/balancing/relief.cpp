#include "control/balancing/relief.h"

#include <utility>

#include "control/repair/lodging.h"

namespace myelin {
namespace {

// Of strain. It is about what a tenth of a half-full machine's time is worth.
constexpr double kLeastGain = 0.25;
constexpr double kGainAfterAMove = 1.5;  // times as much
// Ticks are then about to be late, however often the copies have moved.
constexpr double kGainBesideAShakyTwin = 0.2;
// With no more strain, copies stay whatever they could gain: they mostly keep time, a move burdens two
// machines, and the spare often turns out no better. The first is 28% of lost time at a third of a load, or
// 20% at 42%. See journal/bad-weather.md.
constexpr double kBorneBesideASoundTwin = 0.65;
constexpr double kBorneBesideAShakyTwin = 0.45;
// A single copy goes only where a tick will take at most this share of what it takes now, so it will not want
// back.
constexpr double kNotablyLess = 0.8;

// From 0 to 1: how little the twins of those copies can be counted on.
double shakiness_of_twins(const Mover& mover, const Copies& copies) {
  constexpr double kFromSoundToShaky = 0.2;
  if (mover.run.options.copies == 1) return 0;
  double stalls = 0;
  for (const CopyId copy : copies) {
    const CapacityGauge::Machine& twin =
        mover.gauge[mover.context.placement.computer(copy.module, 1 - copy.slot)];
    stalls = std::max(stalls, Situation{0, twin.lost.present(), twin.delay_ms.present()}.stalls());
  }
  // Where all lose much, a move gains no more for that.
  const double sound = std::max(Situation::kFewStalls, Situation{.lost = mover.gauge.usual_loss()}.stalls());
  return std::clamp((stalls - sound) / kFromSoundToShaky, 0.0, 1.0);
}

double least_gain(const Mover& mover, const Copies& copies) {
  if (mover.context.far_behind())
    return kLeastGain * std::pow(kGainAfterAMove, std::max(mover.moved(copies), 2.0));
  const double beside_a_sound_twin = kLeastGain * std::pow(kGainAfterAMove, mover.moved(copies));
  return std::lerp(beside_a_sound_twin, kGainBesideAShakyTwin, shakiness_of_twins(mover, copies));
}

// A tick is late only if both copies are.
double urgency(const Mover& mover, NodeId node) {
  double of_twins = 0;
  for (const CopyId copy : mover.residents(node))
    of_twins = std::max(of_twins, mover.now_on(mover.twin_of(copy)).strain());
  return mover.weight(node) * mover.now_on(node).strain() * (1 + of_twins);
}

// The one machine that all should go to, so that their loops stay whole and their messages few, or kNoNode.
NodeId successor(const Mover& mover, const Copies& copies, NodeId from, double needed) {
  const Situation here = mover.now_on(from);
  std::pair<double, NodeId> best{-INFINITY, kNoNode};
  for (NodeId to = 0; to < mover.run.nodes.size(); ++to) {
    if (!mover.may_relieve(to, from)) continue;
    const Situation there = mover.feared_on(to, copies);
    // However little it loses, they could not keep pace there.
    if (!there.is_fit_to_relieve(here) || there.load > std::max(here.load, 1.0)) continue;
    const double harm = (there.strain() - mover.feared_on(to, {}).strain()) *
                        static_cast<double>(mover.residents(to).size()) / static_cast<double>(copies.size());
    const double gain = here.strain() - there.strain() - harm;
    if (gain <= needed || gain <= best.first) continue;
    if (const double merit = gain - mover.drawbacks(copies, to);
        merit > best.first && mover.have_room(copies, to))
      best = {merit, to};
  }
  return best.second;
}

// Spares run out when many machines are bad. But one that loses next to nothing keeps up with a higher load
// than its plan's, and so does a slow one with a part of the copies.
bool scatter(Mover& mover, const Copies& copies, NodeId from, double needed) {
  constexpr double kMostBusy = 0.7;
  constexpr double kMostStalls = 0.2;
  const Situation here = mover.now_on(from);
  // Groups take room on the best machines, and add messages. So beside a sound twin they bear more.
  constexpr double kBearableBesideASoundTwin = 0.5;
  const double bearable =
      std::lerp(kBearableBesideASoundTwin, Situation::kBearableStalls, shakiness_of_twins(mover, copies));
  if (here.felt_stalls() <= bearable || mover.context.far_behind()) return false;
  bool moves = false;
  for (const Copies& group : mover.groups_of(copies)) {
    if (!mover.may_begin_a_move() ||
        !std::ranges::all_of(group, std::bind_front(&Mover::is_cheap_to_move, &mover)))
      continue;
    std::pair<double, NodeId> best{INFINITY, kNoNode};
    for (NodeId to = 0; to < mover.run.nodes.size(); ++to) {
      if (!mover.may_relieve(to, from)) continue;
      const Situation there = mover.feared_on(to, group);
      if (there.busy() > kMostBusy || there.trails() ||
          there.stalls() > std::min(kMostStalls, here.felt_stalls() - needed))
        continue;
      if (const double cost = there.strain() + mover.drawbacks(group, to);
          cost < best.first && mover.have_room(group, to))
        best = {cost, to};
    }
    if (best.second == kNoNode) continue;
    mover.move(group, best.second, "no one machine can take all");
    moves = true;
  }
  return moves;
}

bool leave(Mover& mover, NodeId node) {
  const CapacityGauge::Machine& machine = mover.gauge[node];
  const Situation here = mover.now_on(node);
  // What a module has learnt takes longer to send than most spells last.
  const bool lasts =
      Situation{here.load, machine.lost.past(), machine.delay_ms.past(), machine.trailing.past()}.strain() >
      kNotablyLess * here.strain();
  Copies copies = mover.residents(node);
  std::erase_if(copies, [&](CopyId copy) {
    return !(lasts ? can_lodge(mover.context, copy.module, copy.slot) : mover.is_cheap_to_move(copy));
  });
  if (copies.empty()) return false;
  const double needed = least_gain(mover, copies);
  const bool twins_keep_time = std::ranges::all_of(copies, [&](CopyId copy) {
    return mover.detector.lag(copy.module, mover.twin_of(copy)) <= kBlockTicks;
  });
  const double borne = std::lerp(kBorneBesideASoundTwin, kBorneBesideAShakyTwin,
                                 twins_keep_time ? shakiness_of_twins(mover, copies) : 1);
  if (here.strain() <= std::max(needed, borne) || (here.is_sound() && twins_keep_time)) return false;
  const NodeId to = successor(mover, copies, node, needed);
  if (to == kNoNode) return scatter(mover, copies, node, needed);
  mover.move(copies, to);
  return true;
}

// A node is relieved for the least work that it has lately had, and another is given more only if it has
// room for the most. So neither a burst nor a travelling wave moves anything.
void unload(Mover& mover, NodeId node) {
  // Of Restraint::Copy::moved, a minute after a move.
  constexpr double kRested = 1.0 / 4;
  const Nanos now = mover.context.now;
  const double had = 1 - std::min(mover.gauge[node].lost.sure(), mover.gauge[node].lost.past());
  const double load = mover.least.load(node) / had;
  if (load <= kFullLoad) return;
  // Its copies would stay apart for good, so it first has the chance to recover, or to find a spare for all.
  constexpr Nanos kFullFor = 2 * kSecond;
  auto& [since, last] = mover.restraint.full[node];
  if (std::exchange(last, now) < now - kFullFor / 4) since = now;
  if (now < since + kFullFor) return;
  // With its computing and batches, a turn of a cut loop takes about two round trips.
  const bool may_cut_loops = 2 * mover.gauge.usual_round_trip_ms() / kShortLoopTicks < load;
  std::optional<std::pair<CopyId, NodeId>> best;
  double best_cost = INFINITY;
  for (const CopyId copy : mover.residents(node)) {
    const double share = mover.least.load_of(copy.module, node) / had;
    // One that is a small part of even a fair share is not worth a move.
    if (share < load / static_cast<double>(4 * mover.residents(node).size()) ||
        mover.restraint[copy].moved > kRested || !can_lodge(mover.context, copy.module, copy.slot))
      continue;
    const auto is_tied = [&](CopyId other) { return mover.least.in_short_loop(copy.module, other.module); };
    if (!may_cut_loops && std::ranges::any_of(mover.residents(node), is_tied)) continue;
    const double loop_allowed = std::max(mover.most.loop_with(copy.module, copy.slot, node), kFullLoad);
    for (NodeId to = 0; to < mover.run.nodes.size(); ++to) {
      if (to == node || !mover.may_take(to)) continue;
      const bool is_alike = mover.gauge.share_cores(node, to);
      if (!is_alike && !mover.feared_on(to, {}).is_fit_to_relieve(mover.now_on(node))) continue;
      const double lost = is_alike ? 1 - had : mover.feared_on(to, {}).lost;
      const double load_there = mover.most.load_with(copy.module, copy.slot, to) / (1 - lost);
      if (load_there > kNotablyLess * load) continue;
      const double loop = mover.most.loop_with(copy.module, copy.slot, to);
      const double cost = std::max(load - share, load_there) + loop + 2 * lost + mover.drawbacks({copy}, to);
      if (loop > loop_allowed || cost >= best_cost || !mover.have_room({copy}, to)) continue;
      best = {copy, to};
      best_cost = cost;
    }
  }
  if (!best) return;
  mover.restraint[best->first].stays_apart = true;
  mover.move({best->first}, best->second);
}

}  // namespace

void relieve_machines(Mover& mover) {
  std::vector<NodeId> nodes = mover.busy_nodes();
  std::vector<double> urgencies(mover.run.nodes.size());
  for (const NodeId node : nodes) urgencies[node] = urgency(mover, node);
  std::ranges::stable_sort(nodes, std::greater(), [&](NodeId node) { return urgencies[node]; });
  for (const NodeId node : nodes) {
    if (mover.may_begin_a_move() && !mover.restraint.moving[node] && !leave(mover, node)) unload(mover, node);
  }
}

}  // namespace myelin
