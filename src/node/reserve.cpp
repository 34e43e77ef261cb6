#include "node/reserve.h"

#include <utility>

#include "node/computation.h"
#include "store/inherited_blocks.h"

namespace myelin {

Reserve::Reserve(RunContext& context, ModuleId module)
    : Reserve(context, module, empty_tail(context.run->options, module), {}) {}

Reserve::Reserve(RunContext& context, ModuleId module, Tail tail, std::vector<Tick> pages)
    : context_(context), module_(module), tail_(std::move(tail)), pages_(context, module, std::move(pages)) {}

void Reserve::receive(NodeId from, const msg::StatePiece& piece) {
  if (const auto receipt = pieces_.add(from, piece)) context_.send(from, *receipt, Channel::kBulk);
}

void Reserve::receive(NodeId from, msg::Shipment& shipment) {
  context_.learn_saved(shipment.saved);
  if (!pieces_.complete(from, shipment)) return;
  const Tick start = shipment.blocks.front()->from;
  if (shipment.afresh &&
      (tail_.end() < start || state_of_tail(context_, tail_) == CopyFacts::Tail::kUnusable))
    tail_ = Tail(start, shipment.checkpoints.front());
  // If the holders differ, the leader finds it.
  if (!unpack_shipment(shipment, tail_)) tail_ = empty_tail(context_.run->options, module_);
}

// Pages trickle more slowly than they are made. So the tail goes back to the last checkpoint that came whole,
// unless it then has no room for the present.
void Reserve::prune(bool memory_is_short) {
  const Tick saved = context_.progress.saved;
  const Tick settled = saved - kLongestReach;
  if (!tail_.has_pages()) return tail_.prune(settled, kMaxTick);
  for (const CheckpointPtr& base : {pages_.whole_by(tail_, settled), pages_.target()}) {
    if (!base) continue;
    tail_.prune(base->tick, kMaxTick);
    if (!memory_is_short && tail_.bytes() < 2 * kMostTailBytes) return;
  }
  tail_.prune(settled, kMaxTick);
}

// Blocks are a tenth of the pages that they outdate, so an old checkpoint will do while they are quickly
// written.
bool Reserve::needs_newer_pages() const {
  constexpr Tick kMostSweepSteps = 16;
  return pages_.lacking(*tail_.checkpoints().front()) > 0 || tail_.bytes() > kMostTailBytes / 2 ||
         tail_.end() - tail_.base() > kMostSweepSteps * context_.run->options.sweep_step;
}

// A quiet one takes a few blocks at a time, since a run may have thousands.
bool Reserve::rests() {
  if (context_.run->options.reserves) return false;
  if (asked_from_ >= 0 && asked_from_ != tail_.reach() &&
      context_.progress.saved < asked_from_ + 2 * kBlockTicks)
    return true;
  asked_from_ = tail_.reach();
  return false;
}

void Reserve::poll(bool memory_is_short) {
  prune(memory_is_short);
  pages_.poll(tail_, learns_ && !memory_is_short && needs_newer_pages(), std::nullopt);
  // In turns, which shares the cost and keeps a connection open to each. A turn ends once a checkpoint has
  // come, or both might send it. In an unpaced run, the source has to know how far this is.
  const bool paced = context_.run->options.paced;
  const Tick newest = tail_.checkpoints().back()->tick;
  if (std::exchange(newest_checkpoint_, newest) != newest && paced) source_slot_ = 1 - source_slot_;
  fetcher_.fetch_from(context_.placement.holders[module_][source_slot_].node);
  if (rests()) return;
  fetcher_.poll(tail_, {.role = HolderRole::kExtra,
                        .computes = false,
                        .tail = state_of_tail(context_, tail_),
                        .full = !has_room(tail_, context_.progress.saved, learns_, memory_is_short),
                        .runner = CopyFacts::Runner::kNone,
                        .in_reserve = paced});
}

}  // namespace myelin
