#include "node/reserve.h"

#include <utility>

#include "control/repair/lodging.h"
#include "node/computation.h"
#include "store/inherited_blocks.h"

namespace myelin {

Reserve::Reserve(RunContext& context, ModuleLog& log, ModuleId module, std::vector<Tick> pages)
    : context_(context), log_(log), module_(module), pages_(context, module, std::move(pages)) {
  log.count_as_reserve(module, true);
  if (is_light(*context.run, module)) return;
  unlogged_ = std::move(log.tail(module));
  log.drop(module);
}

std::vector<Tick> Reserve::take() && {
  if (unlogged_) log_.put(module_, std::move(*unlogged_));
  log_.count_as_reserve(module_, false);
  return pages_.release();
}

void Reserve::discard() {
  log_.drop(module_);
  pages_.discard();
}

void Reserve::replace_tail(Tail next) {
  if (unlogged_) return void(unlogged_ = std::move(next));
  log_.put(module_, std::move(next));
  log_.count_as_reserve(module_, true);
}

void Reserve::receive(NodeId from, const msg::StatePiece& piece) {
  if (const auto receipt = pieces_.add(from, piece)) context_.send(from, *receipt, Channel::kBulk);
}

void Reserve::receive(NodeId from, msg::Shipment& shipment) {
  context_.learn_saved(shipment.saved);
  if (!pieces_.complete(from, shipment)) return;
  const Tick start = shipment.blocks.front()->from;
  if (shipment.afresh &&
      (tail().end() < start || state_of_tail(context_, tail()) == CopyFacts::Tail::kUnusable))
    replace_tail(Tail(start, shipment.checkpoints.front()));
  // If the holders differ, the leader finds it.
  if (!unpack_shipment(shipment, tail())) replace_tail(empty_tail(context_.run->options, module_));
}

// Pages trickle more slowly than they are made. So the tail goes back to the last checkpoint that came whole,
// unless it then has no room for the present.
void Reserve::prune(bool memory_is_short) {
  const Tick saved = context_.progress.saved;
  const Tick settled = saved - kLongestReach;
  if (!tail().has_pages()) return tail().prune(settled, kMaxTick);
  for (const CheckpointPtr& base : {pages_.whole_by(tail(), settled), pages_.target()}) {
    if (!base) continue;
    tail().prune(base->tick, kMaxTick);
    if (!memory_is_short && tail().bytes() < 2 * kMostTailBytes) return;
  }
  tail().prune(settled, kMaxTick);
}

// Blocks are a tenth of the pages that they outdate, so an old checkpoint will do while they are quickly
// written.
bool Reserve::needs_newer_pages() const {
  constexpr Tick kMostSweepSteps = 16;
  return pages_.lacking(*tail().checkpoints().front()) > 0 || tail().bytes() > kMostTailBytes / 2 ||
         tail().end() - tail().base() > kMostSweepSteps * context_.run->options.sweep_step;
}

// A quiet one takes a few blocks at a time, since a run may have thousands.
bool Reserve::rests() {
  if (context_.run->options.reserves) return false;
  // The source of an unpaced run takes a fetch for word that the ticks before it are safe here.
  if (!context_.run->options.paced && is_logged() && log_.durable(module_) < tail().reach()) return true;
  if (asked_from_ >= 0 && asked_from_ != tail().reach() &&
      context_.progress.saved < asked_from_ + 2 * kBlockTicks)
    return true;
  asked_from_ = tail().reach();
  return false;
}

void Reserve::poll(bool memory_is_short) {
  prune(memory_is_short);
  pages_.poll(tail(), learns_ && !memory_is_short && needs_newer_pages(), std::nullopt);
  // In turns, which shares the cost and keeps a connection open to each. A turn ends once a checkpoint has
  // come, or both might send it. In an unpaced run, the source has to know how far this is.
  const bool paced = context_.run->options.paced;
  const Tick newest = tail().checkpoints().back()->tick;
  if (std::exchange(newest_checkpoint_, newest) != newest && paced) source_slot_ = 1 - source_slot_;
  fetcher_.fetch_from(context_.placement.holders[module_][source_slot_].node);
  if (rests()) return;
  fetcher_.poll(tail(), {.role = HolderRole::kExtra,
                         .computes = false,
                         .tail = state_of_tail(context_, tail()),
                         .full = !has_room(tail(), context_.progress.saved, learns_, memory_is_short),
                         .runner = CopyFacts::Runner::kNone,
                         .in_reserve = paced});
}

}  // namespace myelin
