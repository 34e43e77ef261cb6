#include "control/repair/lodging.h"

#include <algorithm>

#include "protocol/list_file.h"

namespace myelin {
namespace {

Holder storing_guest(NodeId node) { return {.node = node, .visit = Visit::kStores}; }

void put(std::vector<Holder>& holders, const Holder& guest) {
  const auto own = std::ranges::find(holders, guest.node, &Holder::node);
  (own != holders.end() ? *own : holders.emplace_back()) = guest;
}

Tick longest_reach_from(const Blueprint& run, ModuleId module) {
  Tick longest = 0;
  for (const LinkId link : run.wiring.modules[module].outgoing)
    longest = std::max(longest, run.feeds[link].reach);
  return longest;
}

// The module, and those that short links join to it and that move between the same two nodes.
std::vector<ModuleId> moving_with(const RunContext& context, ModuleId module, NodeId from, NodeId to) {
  constexpr Tick kShortReach = 3;
  std::vector<ModuleId> group{module};
  const auto add = [&](const Feed& link, ModuleId other) {
    const auto moves_too = [&](std::size_t slot) {
      return context.placement.computer(other, slot) == from &&
             context.placement.bound_for(other, slot) == to;
    };
    if (link.reach <= kShortReach && (moves_too(0) || moves_too(1)) && std::ranges::count(group, other) == 0)
      group.push_back(other);
  };
  const Feeds& feeds = context.run->feeds;
  for (std::size_t done = 0; done < group.size();) {
    const ModuleWiring& wiring = context.run->wiring.modules[group[done++]];
    for (const LinkId link : wiring.incoming) add(feeds[link], feeds[link].source);
    for (const LinkId link : wiring.outgoing) add(feeds[link], feeds[link].target);
  }
  return group;
}

}  // namespace

bool can_lodge(const RunContext& context, ModuleId module, std::size_t slot) {
  const Blueprint& run = *context.run;
  const std::vector<Holder>& holders = context.placement.holders[module];
  return context.running() && !run.options.stay && run.model.module_of(module).nodes.empty() &&
         slot < run.options.copies && context.placement.find(module, computer(holders, slot))->computes;
}

bool is_light(const Blueprint& run, ModuleId module) {
  return !learns(run, module) && list_pieces(run, module) == 0;
}

bool can_lodge_on(const RunContext& context, const FailureDetector& detector, std::span<const Holder> holders,
                  std::size_t slot, NodeId node) {
  if (!detector.sound(node) || context.progress.is_draining(node)) return false;
  if (node == holders[slot].node) return true;
  const auto own = std::ranges::find(holders, node, &Holder::node);
  if (own != holders.end() && (!own->is_guest() || (own->computes && own->slot != slot))) return false;
  const FailureDomains& domains = context.run->domains;
  const auto suits = [&](NodeId twin) {
    return domains.apart(node, twin) ||
           (!domains.same_machine(node, twin) && !domains.apart(computer(holders, slot), twin));
  };
  return suits(computer(holders, 1 - slot)) && suits(bound_for(holders, 1 - slot));
}

void lodge(std::vector<Holder>& holders, std::size_t slot, NodeId node) {
  const NodeId present = computer(holders, slot);
  for (Holder& guest : holders) {
    if (!guest.is_guest() || !guest.computes || guest.slot != slot) continue;
    guest.visit = Visit::kRelieved;
    if (guest.node != present) guest = storing_guest(guest.node);
  }
  Holder& keeper = holders[slot];
  keeper.computes = keeper.node == node || keeper.node == present;
  if (keeper.node == node) return;
  put(holders,
      {.node = node, .computes = true, .visit = Visit::kCalled, .slot = static_cast<std::uint8_t>(slot)});
}

NodeId third_disk(const RunContext& context, ModuleId module) {
  const std::vector<Holder>& holders = context.placement.holders[module];
  const bool has_one = computer(holders, 0) != holders[0].node || computer(holders, 1) != holders[1].node;
  return context.running() && context.run->options.reserves && !has_one && is_light(*context.run, module)
             ? context.placement.reserve(module)
             : kNoNode;
}

entry::Place call_third_disks(const RunContext& context, const FailureDetector& detector) {
  entry::Place place;
  for (const auto& [module, node] : context.placement.reserves) {
    const Holder* holder = context.placement.find(module, node);
    if ((holder != nullptr && holder->visit != Visit::kParts) || third_disk(context, module) != node ||
        !detector.sound(node) || context.progress.is_draining(node))
      continue;
    std::vector<Holder> holders = context.placement.holders[module];
    put(holders, storing_guest(node));
    place.moves.push_back({module, std::move(holders)});
  }
  return place;
}

Tick kept_until(const RunContext& context, const FailureDetector& detector, ModuleId module) {
  const Homes keepers = context.placement.staying(module);
  Tick kept = context.run->domains.spread(keepers) ? kMaxTick : 0;
  for (const NodeId keeper : keepers) {
    const CopyStatus* status = detector.can_store(keeper) ? detector.status(module, keeper) : nullptr;
    kept = std::clamp<Tick>(status != nullptr ? status->gap_from : 0, 0, kept);
  }
  return kept;
}

bool head_start_serves(const RunContext& context, const FailureDetector& detector, const CopyStatus& status,
                       NodeId guest, NodeId asker) {
  if (status.head_start == kMaxTick || !status.live) return false;
  const CopyStatus* own = detector.status(status.module, asker);
  if (own != nullptr && own->held > context.run->options.first_tick)
    return own->base <= context.progress.saved && own->held >= status.head_start;
  // The next guest needs only a state.
  const std::vector<Holder>& holders = context.placement.holders[status.module];
  const std::size_t slot = computer(holders, 0) == guest ? 0 : 1;
  const Holder* next = find_guest(holders, slot, Visit::kCalled);
  return computer(holders, slot) == guest && next != nullptr && next->node == asker;
}

GuestReview::GuestReview(const RunContext& context, const FailureDetector& detector, ModuleId module,
                         std::span<const NodeId> others)
    : context_(context), detector_(detector), module_(module) {
  for (const Holder& guest : context.placement.extras(module)) {
    if (!guest.is_guest() || std::ranges::count(others, guest.node) > 0) continue;
    const bool stops = guest.computes && (!detector.trouble(guest.node).empty() || context.progress.over());
    guests_.push_back(stops ? storing_guest(guest.node) : guest);
  }
  for (const std::size_t slot : {0, 1}) review(slot);
  const bool keepers_store = stores_in_time(others[0]) && stores_in_time(others[1]);
  const bool lacks_third_disk = awaits_head_start();
  for (Holder& guest : guests_) {
    const bool is_needed = !keepers_store || guest.node == third_disk(context, module) ||
                           (lacks_third_disk && stores_in_time(guest.node));
    // Saves and placements are decided one at a time, so it has vouched for no later tick.
    if (guest.visit == Visit::kStores && (!is_needed || !detector.trouble(guest.node).empty()))
      guest = {.node = guest.node, .visit = Visit::kParts, .parted_at = context.progress.saved};
  }
}

Holder* GuestReview::find(std::size_t slot, Visit visit) {
  const Holder* found = find_guest(guests_, slot, visit);
  return found != nullptr ? &guests_[found - guests_.data()] : nullptr;
}

void GuestReview::review(std::size_t slot) {
  const Holder& keeper = context_.placement.holders[module_][slot];
  Holder* called = find(slot, Visit::kCalled);
  Holder* relieved = find(slot, Visit::kRelieved);
  const auto must_leave = [&](const Holder& guest) {
    return !context_.running() || context_.progress.is_draining(guest.node);
  };
  if (called != nullptr && must_leave(*called)) {
    called->visit = Visit::kRelieved;
    if (relieved != nullptr || keeper.computes) *called = storing_guest(called->node);
    return;
  }
  // The node that was to follow it is gone.
  if (called == nullptr && relieved != nullptr && !keeper.computes && !must_leave(*relieved)) {
    relieved->visit = Visit::kCalled;
    std::swap(called, relieved);
  }
  const bool comes_home = called == nullptr && keeper.computes;
  if (relieved != nullptr && (called != nullptr || comes_home) &&
      may_take_over(comes_home ? keeper.node : called->node, relieved->node))
    *relieved = storing_guest(relieved->node);
  has_copy_[slot] = called != nullptr && (!keeper.computes || may_take_over(called->node, keeper.node));
}

// Short loops keep time best within one node, and a move that is called off must not leave them cut.
bool GuestReview::may_take_over(NodeId next, NodeId present) const {
  if (!is_level(module_, next, present)) return false;
  return !detector_.steady(present) ||
         std::ranges::all_of(moving_with(context_, module_, present, next),
                             [&](ModuleId module) { return is_level(module, next, present); });
}

// It could go on alone: it has all the spikes that receivers may still need, and keeps time.
bool GuestReview::is_level(ModuleId module, NodeId next, NodeId present) const {
  const CopyStatus* status = detector_.status(module, next);
  if (status == nullptr || !status->live || status->lists_lacking > 0 || detector_.overdue(next))
    return false;
  const Tick from = status->head_start == kMaxTick
                        ? status->base
                        : status->head_start + longest_reach_from(*context_.run, module);
  return from <= context_.progress.saved && has_stayed_level(*status, next, present);
}

// One that only just keeps up has lucky moments, and until it has shown more, a third copy does no harm. But
// in a late run, or for a node that must go, it is enough to be no later than the other.
bool GuestReview::has_stayed_level(const CopyStatus& status, NodeId next, NodeId present) const {
  constexpr Tick kProof = 3 * kBlockTicks;
  const Tick early = -context_.run->options.lead / kTickLength / 2;
  const Tick present_lag = detector_.lag(status.module, present).value_or(kMaxTick);
  const bool must_hurry = present_lag > kBlockTicks || context_.progress.lateness_us > 0 ||
                          context_.progress.is_draining(present);
  // Where no copy waits for the clock, one that hears its loops from other nodes always trails by a little.
  const bool run_is_behind = context_.progress.lateness_us > kBlockTicks * kTickLength / kMicrosecond;
  const Tick allowance = run_is_behind ? kBlockTicks / 2 : 0;
  return detector_.lag(status.module, next) <= std::max(present_lag + allowance, early) &&
         (must_hurry || status.ticks_on_time >= kProof);
}

// The guests that compute have only head starts, which count for no saved tick.
bool GuestReview::awaits_head_start() const {
  bool any = false;
  for (const Holder& guest : guests_) {
    const CopyStatus* status = guest.computes ? detector_.status(module_, guest.node) : nullptr;
    if (status != nullptr && stores_in_time(guest.node)) return false;
    any |= status != nullptr && status->head_start != kMaxTick;
  }
  return any;
}

bool GuestReview::stores_in_time(NodeId keeper) const {
  const CopyStatus* status = detector_.sound(keeper) ? detector_.status(module_, keeper) : nullptr;
  return status != nullptr && status->base <= std::min(context_.progress.saved, status->durable) &&
         status->lists_lacking == 0 && status->durable + 4 * kBlockTicks >= context_.progress.saved;
}

// Whole chunks must be written: a holder that restarts may be unable to confirm them, and then drops them.
bool GuestReview::has_ticks_before(NodeId node, Tick tick) const {
  if (!stores_in_time(node) || detector_.overdue(node)) return false;
  const CopyStatus& status = *detector_.status(module_, node);
  return status.gap_from >= tick || (status.gap_from >= status.gap_to && status.durable >= tick &&
                                     status.gap_from >= round_down(tick, kChunkTicks));
}

bool GuestReview::may_go(const Holder& guest, std::span<const Holder> holders) const {
  const auto has_all = [&](const Holder& holder) {
    return !holder.is_guest() && has_ticks_before(holder.node, guest.parted_at);
  };
  if (guest.visit != Visit::kParts || !std::ranges::all_of(holders.first(2), has_all)) return false;
  std::vector<NodeId> having;
  for (const Holder& holder : holders) {
    if (has_all(holder)) having.push_back(holder.node);
  }
  const FailureDomains& domains = context_.run->domains;
  return domains.spread(having) || !domains.apart(guest.node, having[0]);
}

void GuestReview::add_to(std::vector<Holder>& holders) const {
  for (const Holder& guest : guests_) {
    if (std::ranges::count(holders, guest.node, &Holder::node) == 0 && !may_go(guest, holders))
      holders.push_back(guest);
  }
}

}  // namespace myelin
