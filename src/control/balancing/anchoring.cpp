#include "control/balancing/anchoring.h"

#include <utility>

namespace myelin {
namespace {

// Of the product of two machines' records: that of 10% and 10% less that of 10% and 6%.
constexpr double kLeastFallOfRisk = 0.004;
constexpr double kFarBetter = 0.6;

double record(const Mover& mover, NodeId node) {
  const double lost = mover.gauge[node].record.mean();
  return mover.residents(node).empty() ? std::max(lost, mover.gauge[node].lost.feared()) : lost;
}

double record_of_twins(const Mover& mover, NodeId node) {
  double worst = 0;
  for (const CopyId copy : mover.residents(node)) worst = std::max(worst, record(mover, mover.twin_of(copy)));
  return worst;
}

// What the run loses by each share of that node's time.
double stake(const Mover& mover, NodeId node) { return mover.weight(node) * record_of_twins(mover, node); }

// The spare with the best record that would do for all that node's copies, or kNoNode.
NodeId best_spare(const Mover& mover, NodeId from, double most_stalls) {
  constexpr double kFullerAtMost = 1.25;
  const Copies& copies = mover.residents(from);
  NodeId best = kNoNode;
  if (!std::ranges::all_of(copies, std::bind_front(&Mover::is_cheap_to_move, &mover))) return best;
  for (NodeId to = 0; to < mover.run.nodes.size(); ++to) {
    if (!mover.residents(to).empty() || !mover.may_relieve(to, from)) continue;
    const Situation there = mover.feared_on(to, copies);
    if (there.stalls() <= most_stalls && there.load <= kFullerAtMost * mover.least.load(from) &&
        (best == kNoNode || record(mover, to) < record(mover, best)) && mover.have_room(copies, to))
      best = to;
  }
  return best;
}

bool is_needy(const Mover& mover, NodeId node) {
  constexpr double kBearableInACutLoop = 0.3;
  const double lost = std::min(record(mover, node), mover.now_on(node).stalls() / 2);
  const Situation own{.lost = lost, .sensitivity = mover.sensitivity(node)};
  if (own.sensitivity > 1 && own.felt_stalls() > kBearableInACutLoop) return true;
  const Situation pair{.lost = std::min(lost, record_of_twins(mover, node))};
  return mover.restraint.moves_under_way == 0 && pair.stalls() > Situation::kBearableStalls;
}

}  // namespace

void anchor_modules(Mover& mover) {
  // Of Restraint::Copy::moved, half a minute after a move.
  constexpr double kRested = 0.5;
  Restraint& restraint = mover.restraint;
  if (!mover.may_begin_a_move() || mover.run.options.copies == 1 ||
      (restraint.vacated != kNoNode && restraint.moving[restraint.vacated]))
    return;
  restraint.vacated = kNoNode;
  std::vector<NodeId> needy = mover.busy_nodes();
  std::erase_if(needy, [&, heir = std::exchange(restraint.heir, kNoNode)](NodeId node) {
    return restraint.moving[node] || (node != heir && !is_needy(mover, node));
  });
  if (needy.empty()) return;
  const NodeId weakest = std::ranges::max(needy, {}, [&](NodeId node) {
    return std::pair(record(mover, node) * stake(mover, node), record(mover, node));
  });
  const auto gain_on = [&](NodeId node) {
    const bool is_far_better = std::max(record(mover, node), mover.feared_on(node, {}).stalls() / 2) <
                               kFarBetter * record(mover, weakest);
    return is_far_better ? (record(mover, weakest) - record(mover, node)) * stake(mover, weakest) : 0;
  };
  // The machine that is given up in the end is as bad.
  const double most_stalls =
      std::max(Situation::kBearableStalls, mover.now_on(weakest).stalls() / kFarBetter);
  const NodeId spare = best_spare(mover, weakest, most_stalls);
  if (spare == kNoNode) return;
  if (gain_on(spare) > kLeastFallOfRisk)
    return mover.move(mover.residents(weakest), spare,
                      mover.sensitivity(weakest) > 1 ? "a cut loop needs a machine with a better record"
                                                     : "both twins' machines have a poor record");
  const auto gain_by_vacating = [&](NodeId node) {
    if (restraint.moving[node] || mover.moved(mover.residents(node)) > kRested) return 0.0;
    const double there = std::max(record(mover, spare), record(mover, weakest));
    return gain_on(node) - (there - record(mover, node)) * stake(mover, node);
  };
  const NodeId donor = std::ranges::max(mover.busy_nodes(), {}, gain_by_vacating);
  // It takes two moves.
  if (gain_by_vacating(donor) <= std::max(kLeastFallOfRisk, gain_on(donor) / 2) ||
      !mover.have_room(mover.residents(weakest), donor))
    return;
  const NodeId to = best_spare(mover, donor, most_stalls);
  if (to == kNoNode) return;
  mover.move(mover.residents(donor), to, "other copies need that machine more");
  restraint.vacated = donor;
  restraint.heir = weakest;
}

}  // namespace myelin
