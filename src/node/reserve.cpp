#include "node/reserve.h"

#include "node/computation.h"
#include "store/inherited_blocks.h"

namespace myelin {

Reserve::Reserve(RunContext& context, ModuleId module)
    : context_(context), module_(module), tail_(empty_tail(context.run->options, module)) {}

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

void Reserve::poll(bool memory_is_short) {
  tail_.prune(context_.progress.saved - kLongestReach, kMaxTick);
  // In turns, which shares the cost and keeps a connection open to each.
  const auto slot = static_cast<std::size_t>(module_ + tail_.end() / kChunkTicks) % 2;
  fetcher_.fetch_from(context_.placement.holders[module_][slot].node);
  fetcher_.poll(tail_, {.role = HolderRole::kExtra,
                        .computes = false,
                        .tail = state_of_tail(context_, tail_),
                        .full = !has_room(tail_, context_.progress.saved, false, memory_is_short),
                        .runner = CopyFacts::Runner::kNone,
                        .in_reserve = true});
}

}  // namespace myelin
