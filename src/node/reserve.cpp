#include "node/reserve.h"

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
    if (!memory_is_short && tail_.bytes() < kMostTailBytes) return;
  }
  tail_.prune(settled, kMaxTick);
}

void Reserve::poll(bool memory_is_short) {
  prune(memory_is_short);
  // Only a holder that is asked keeps old pages, so it is always the same. One that only stores has time.
  const std::vector<Holder>& holders = context_.placement.holders[module_];
  pages_.fetch_from(holders[holders[0].computes ? 1 : 0].node);
  pages_.poll(tail_, !memory_is_short, std::nullopt);
  // In turns, which shares the cost and keeps a connection open to each.
  const auto slot = static_cast<std::size_t>(module_ + tail_.end() / kChunkTicks) % 2;
  fetcher_.fetch_from(holders[slot].node);
  fetcher_.poll(tail_, {.role = HolderRole::kExtra,
                        .computes = false,
                        .tail = state_of_tail(context_, tail_),
                        .full = !has_room(tail_, context_.progress.saved, learns_, memory_is_short),
                        .runner = CopyFacts::Runner::kNone,
                        .in_reserve = true});
}

}  // namespace myelin
