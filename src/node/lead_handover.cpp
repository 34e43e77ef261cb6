#include "node/lead_handover.h"

#include "protocol/leads.h"

namespace myelin {

void LeadHandover::receive(NodeId from, const msg::Fetch& fetch) {
  // The asker may have heard of its lead a moment before this node does.
  constexpr Nanos kSpreadOfBulletin = 20 * kMillisecond;
  if (!fetch.skips) return;
  requests_[from].past = fetch.checkpoint;
  requests_[from].lapses_at = context_.now + kSpreadOfBulletin;
}

bool LeadHandover::serves(NodeId asker, const Computation& computation) const {
  // The pieces are queued at once, and a larger state would keep blocks off the wire for too long.
  constexpr std::size_t kMostNeurons = 500'000;
  const Blueprint& run = *context_.run;
  const auto leader = context_.placement.leaders.find(module_);
  return leader != context_.placement.leaders.end() && leader->second == asker && !learns(run, module_) &&
         run.model.part(module_).neurons.size() <= kMostNeurons &&
         surge_of(run.plan, module_, computation.tick_cost()) >= kBurstSurge;
}

void LeadHandover::poll(Computation& computation) {
  constexpr Nanos kTimeOnWire = 250 * kMillisecond;
  for (auto& [node, request] : requests_) {
    if (context_.now >= request.lapses_at || context_.now < request.rests_until || computation.follows() ||
        computation.tick() <= request.past || !serves(node, computation))
      continue;
    request.rests_until = context_.now + kTimeOnWire;
    receiver_ = node;
    computation.ask_for_midway();
  }
  const CheckpointPtr made = computation.take_midway();
  for (std::size_t offset = 0; made && offset < made->state.size();) {
    msg::StatePiece piece = piece_of(*made, offset);
    offset += piece.bytes.size();
    context_.send(receiver_, std::move(piece), Channel::kBulk);
  }
}

bool LeadHandover::receive(NodeId from, const msg::StatePiece& piece, Computation& computation) {
  const std::optional<msg::StatePiece> receipt = pieces_.add(from, piece);
  if (!receipt || receipt->offset < piece.size) return false;
  msg::Shipment rest{.checkpoints = {std::make_shared<Checkpoint>(Checkpoint{module_, piece.tick})},
                     .pieced = true};
  if (!pieces_.complete(from, rest)) return false;
  computation.go_on_from_midway(piece.tick, rest.checkpoints[0]->state);
  return true;
}

}  // namespace myelin
