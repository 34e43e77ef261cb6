#include "control/balancing/rebalancer.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "control/balancing/anchoring.h"
#include "control/balancing/relief.h"
#include "control/balancing/reunion.h"
#include "control/repair/lodging.h"

namespace myelin {
namespace {

constexpr Nanos kRebalancingGap = 100 * kMillisecond;
// A node that has failed to take a copy is left alone for this long, and each further time for three times as
// long.
constexpr Nanos kFirstRest = 5 * kSecond;
constexpr Nanos kLongestRest = 600 * kSecond;
constexpr Nanos kHalfLifeOfAMove = 30 * kSecond;

// Several times what it takes on an ordinary network.
Nanos time_for_a_move(const Blueprint& run, const std::vector<CopyId>& copies) {
  constexpr Nanos kForANeuron = 2 * kMicrosecond;
  constexpr Nanos kForAByte = 100;
  Nanos time = 3 * kSecond;
  for (const auto [module, slot] : copies) {
    time += kForANeuron * run.model.part(module).neurons.size();
    if (!is_light(run, module) && module < run.plan.bytes.size())
      time += static_cast<Nanos>(std::fmin(run.plan.bytes[module] * kForAByte, kLongestRest));
  }
  return time;
}

}  // namespace

Rebalancer::Rebalancer(const RunContext& context, const FailureDetector& detector)
    : context_(context),
      detector_(detector),
      rests_(context.run->nodes.size()),
      restraint_{.copies = std::vector<std::array<Restraint::Copy, 2>>(context.run->plan.homes.size()),
                 .full = {rests_.size(), {context.now, context.now}}} {}

void Rebalancer::add_moves(ModuleId module, const std::vector<Holder>& holders, Moves& moves) {
  for (const std::size_t slot : {0, 1}) {
    const Route route{computer(holders, slot), bound_for(holders, slot)};
    if (route.first != route.second) moves[route].push_back({module, slot});
  }
}

void Rebalancer::note_ends(const Moves& moves, Rebalancing& change) {
  const std::vector<NodeSpec>& nodes = context_.run->nodes;
  std::erase_if(begun_, [&](const auto& begun) {
    const auto& [route, move] = begun;
    if (moves.contains(route)) return false;
    if (context_.placement.computer(move.copy.module, move.copy.slot) == route.second) {
      change.reasons.push_back(fmt::format("the move from {} to {} took {} ms", nodes[route.first].name,
                                           nodes[route.second].name,
                                           (context_.now - move.began) / kMillisecond));
    }
    return true;
  });
}

void Rebalancer::call_off_if_vain(Route route, const std::vector<CopyId>& copies, Rebalancing& change) {
  constexpr double kNotablyMoreLost = 0.15;
  const auto [from, to] = route;
  const Blueprint& run = *context_.run;
  const CapacityGauge& gauge = detector_.capacity();
  const Nanos lasted = context_.now - begun_.try_emplace(route, context_.now, copies[0]).first->second.began;
  const bool is_worse = gauge[to].lost.sure() > gauge[from].lost.feared() + kNotablyMoreLost;
  // A nearly full machine draws level slowly, and is still the better one.
  const bool is_better = gauge[to].lost.feared() + 2 * kNotablyMoreLost < gauge[from].lost.sure();
  // A move away from a node that is in trouble, or is being drained, is the repair's.
  if ((!is_worse && lasted < (is_better ? 3 : 1) * time_for_a_move(run, copies)) || !detector_.steady(from) ||
      (is_worse && run.options.random_moves > 0))
    return;
  for (const auto [module, slot] : copies)
    lodge(holders_in(change.place, context_.placement, module), slot, from);
  begun_.erase(route);
  Rest& rest = rests_[to];
  rest.length = std::clamp(context_.now < rest.until + kLongestRest / 10 ? 3 * rest.length : 0, kFirstRest,
                           kLongestRest);
  rest.until = context_.now + rest.length;
  change.reasons.push_back(fmt::format("the move from {} to {} is called off after {} ms: that node {}",
                                       run.nodes[from].name, run.nodes[to].name, lasted / kMillisecond,
                                       is_worse ? "has turned out worse" : "does not keep up"));
}

// All machines then seem bad, and a move would only add to their work.
bool Rebalancer::is_bursting() {
  constexpr double kSurge = 2.5;
  constexpr double kLeastWork = 0.01;
  const CapacityGauge& gauge = detector_.capacity();
  std::size_t surging = 0;
  for (ModuleId module = 0; module < restraint_.copies.size(); ++module)
    surging += gauge.work()[module] > kSurge * std::max(gauge.least_work()[module], kLeastWork) ? 1 : 0;
  if (2 * surging > restraint_.copies.size()) calm_from_ = context_.now + kSecond / 4;
  return context_.now < calm_from_;
}

Rebalancing Rebalancer::review() {
  const RunOptions& options = context_.run->options;
  if (!options.paced || options.stay || !context_.running()) return {};
  // After a gap, another member has led meanwhile.
  if (context_.now > std::exchange(called_at_, context_.now) + kSecond) begun_.clear();
  Rebalancing change;
  Moves moves;
  for (ModuleId module = 0; const std::vector<Holder>& holders : context_.placement.holders)
    add_moves(module++, holders, moves);
  note_ends(moves, change);
  for (const auto& [route, copies] : moves) call_off_if_vain(route, copies, change);
  const Nanos elapsed = context_.now - reviewed_at_;
  if (!change.place.moves.empty() || elapsed < kRebalancingGap) return change;
  reviewed_at_ = context_.now;
  for (Restraint::Copy& copy : std::views::join(restraint_.copies))
    copy.moved *= std::exp2(-static_cast<double>(elapsed) / kHalfLifeOfAMove);
  if (is_bursting() || options.arms.pulls("stay_put", context_.progress.saved)) return change;

  restraint_.moves_under_way = moves.size();
  restraint_.rests.clear();
  for (const Rest& rest : rests_) restraint_.rests.push_back(context_.now < rest.until);
  restraint_.moving.assign(rests_.size(), false);
  for (const auto& [route, copies] : moves)
    restraint_.moving[route.first] = restraint_.moving[route.second] = true;
  Mover mover(context_, detector_, loops_, restraint_, change);
  // Random moves are to stay apart, and a run that is far behind has no time for more than relief.
  const bool tidies = options.random_moves == 0 && !context_.far_behind();
  if (tidies) {
    mend_cut_loops(mover);
    join_cut_loops(mover);
    anchor_modules(mover);  // before any other copies can take a machine that it has vacated
  }
  relieve_machines(mover);
  if (tidies) reunite_copies(mover);
  Moves added;
  for (const entry::Move& move : change.place.moves) add_moves(move.module, move.holders, added);
  for (const auto& [route, copies] : added) begun_.try_emplace(route, context_.now, copies[0]);
  return change;
}

}  // namespace myelin
