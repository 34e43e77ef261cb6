#include "client/reports/spell_finder.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "client/reports/figures.h"
#include "protocol/moves.h"

namespace myelin {
namespace {

constexpr Tick kLongestLull = 30;
// Time is lost before a tick is late.
constexpr Tick kRunUp = 20;

template <class Key>
const Key* heaviest(const std::map<Key, std::int64_t>& weights) {
  const auto found = std::ranges::max_element(weights, {}, [](const auto& item) { return item.second; });
  return found == weights.end() ? nullptr : &found->first;
}

}  // namespace

SpellFinder::SpellFinder(const Setup& setup, std::function<void(const Spell&)> found)
    : setup_(setup),
      found_(std::move(found)),
      feeds_(setup.model, Wiring(setup.model)),
      placement_(initial_placement(setup)) {}

std::vector<PathStage> SpellFinder::add(const Entry& entry) {
  if (std::holds_alternative<entry::Prepare>(entry)) finish();
  machines_.add(entry);
  if (const auto* place = std::get_if<entry::Place>(&entry)) {
    for (const entry::Move& move : place->moves) {
      if (move.module < placement_.holders.size()) apply_move(move, placement_);
    }
  }
  if (const auto* note = std::get_if<entry::Note>(&entry);
      note != nullptr && note->standing && note->standing->failed && !note->standing->slow)
    failed_at_[note->standing->node] = note->saved;
  const auto* save = std::get_if<entry::Save>(&entry);
  if (save == nullptr) return {};
  add_late_ticks(*save);
  std::vector<PathStage> stages = path_.stages_of(*save);
  for (const PathStage& stage : stages) add_stage(stage);
  while (!pending_.empty() && pending_.front().spell.to + kTicksUntilJudged < save->to) judge_first();
  return stages;
}

void SpellFinder::finish() {
  while (!pending_.empty()) judge_first();
}

// The blames come block by block, and a block's add up to its late ticks.
void SpellFinder::add_late_ticks(const entry::Save& save) {
  auto blame = save.blames.begin();
  std::uint32_t taken = 0;
  for (Tick next = save.from; const std::int64_t lateness_us : save.lateness_us) {
    const Tick tick = next++;
    if (lateness_us <= 0) continue;
    if (pending_.empty() || tick > pending_.back().spell.to + kLongestLull)
      pending_.push_back({{.from = tick}});
    Spell& spell = pending_.back().spell;
    spell.to = tick + 1;
    ++spell.late_ticks;
    spell.worst_us = std::max(spell.worst_us, lateness_us);
    if (blame == save.blames.end()) continue;
    ++pending_.back().blames[blame->cause];
    if (++taken < blame->ticks) continue;
    ++blame;
    taken = 0;
  }
}

void SpellFinder::add_stage(const PathStage& stage) {
  const auto pending =
      std::ranges::upper_bound(pending_, stage.tick, {}, [](const Pending& each) { return each.spell.to; });
  if (pending == pending_.end()) return;
  Share& share = pending->path[{stage.node, stage.module}];
  share.us += stage.us;
  for (const Holder& holder : placement_.holders[stage.module]) {
    if (share.twin == kNoNode && holder.computes && holder.node != stage.node) share.twin = holder.node;
  }
}

std::optional<Service> SpellFinder::service(NodeId node, const Spell& spell) const {
  return machines_.service(node, spell.from - kRunUp, spell.to);
}

void SpellFinder::judge_first() {
  using Kind = OverrunCause::Kind;
  using Reason = Spell::Reason;
  auto [spell, blames, path] = std::move(pending_.front());
  pending_.pop_front();
  const OverrunCause cause = blames.empty() ? OverrunCause{} : *heaviest(blames);
  std::map<NodeId, std::int64_t> by_node;
  for (const auto& [copy, share] : path) by_node[copy.first] += share.us;
  if ((cause.kind == Kind::kCompute || cause.kind == Kind::kStall) && cause.node < setup_.nodes.size()) {
    spell.node = cause.node;
  } else if (!by_node.empty()) {
    spell.node = *heaviest(by_node);
  }
  for (std::int64_t most_us = 0; const auto& [copy, share] : path) {
    if (copy.first != spell.node || share.us <= most_us) continue;
    most_us = share.us;
    spell.twin = share.twin;
  }

  // A thread that loses its core between two tasks leaves a gap too.
  const bool by_failure = std::ranges::any_of(failed_at_, [&, judged = spell](const auto& failure) {
    const auto& [node, tick] = failure;
    return tick >= judged.from - kTicksUntilJudged && tick <= judged.to + kTicksUntilJudged &&
           (cause.kind == Kind::kGap || node == judged.node || node == judged.twin);
  });
  const auto is_bad = [&, judged = spell](NodeId node) {
    return service(node, judged).value_or(Service{}).is_bad();
  };
  if (by_failure) {
    spell.reason = Reason::kFault;
  } else if (cause.kind == Kind::kStall || std::ranges::any_of(std::array{spell.node, spell.twin}, is_bad)) {
    spell.reason = Reason::kSlowerMachine;
  } else if (cause.kind != Kind::kUnknown) {
    spell.reason = cause.kind == Kind::kCompute ? Reason::kMoreWork : Reason::kWaiting;
  }
  found_(spell);
}

nlohmann::ordered_json SpellFinder::describe(const Spell& spell) const {
  constexpr double kIdle = 0.05;
  nlohmann::ordered_json figures = {{"from", spell.from},
                                    {"to", spell.to},
                                    {"late_ticks", spell.late_ticks},
                                    {"worst_ms", static_cast<double>(spell.worst_us) / 1000},
                                    {"reason", Spell::kReasons.at(static_cast<std::size_t>(spell.reason))}};
  for (const auto& [role, node] : {std::pair("node", spell.node), std::pair("twin", spell.twin)}) {
    if (node >= setup_.nodes.size()) continue;
    figures[role] = setup_.nodes[node].name;
    if (const auto served = service(node, spell))
      figures[std::string(role) + "_lost_percent"] = to_percent(served->lost);
  }
  int good_and_idle = 0;
  for (NodeId node = 0; node < setup_.nodes.size(); ++node) {
    const std::optional<Service> served = service(node, spell);
    if (served && !served->is_bad() && served->busy < kIdle) ++good_and_idle;
  }
  figures["good_idle_nodes"] = good_and_idle;
  return figures;
}

}  // namespace myelin
