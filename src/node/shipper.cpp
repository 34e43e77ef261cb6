#include "node/shipper.h"

#include <utility>

#include "node/shipping.h"

namespace myelin {
namespace {

constexpr std::size_t kMaxBacklog = 1 << 20;
// The asker renews its fetch with each block that it finishes, so one block ahead could be a dead heat.
constexpr Tick kFarAhead = 2 * kBlockTicks;
constexpr Nanos kBacklogWait = 2 * kMillisecond;
constexpr std::size_t kMostEncodedBetweenTicks = 256 << 10;

}  // namespace

void Shipper::receive(NodeId from, const msg::Fetch& fetch) {
  Asker& asker = askers_[from];
  // A large shipment takes longer than the asker waits before it asks again.
  const bool under_way = asker.shipment || asker.encoding || context_.host.backlog(from, Channel::kBulk) > 0;
  if (under_way && fetch.fields() == std::as_const(asker.fetch).fields()) return;
  asker.fetch = fetch;
  asker.waiting = true;
}

void Shipper::poll(const Tail& tail, Tick confirmed) {
  for (auto& [node, asker] : askers_) {
    if (asker.waiting && !asker.shipment && !asker.encoding) prepare(node, asker, tail, confirmed);
    // After the ticks that are being computed now, but not after all later ones: saving may wait for it.
    if (asker.shipment && send_pieces(node, asker))
      send(node, asker, *std::exchange(asker.shipment, std::nullopt), tail.end() + kBlockTicks);
  }
}

bool Shipper::congested(NodeId to) {
  if (context_.host.backlog(to, Channel::kBulk) <= kMaxBacklog) return false;
  context_.wake_at(context_.now + kBacklogWait);
  return true;
}

void Shipper::prepare(NodeId to, Asker& asker, const Tail& tail, Tick confirmed) {
  const Tick saved = context_.progress.saved;
  const Tick ahead = tail.reach() - std::max(asker.fetch.from, asker.fetch.reach);
  if (ahead < (asker.fetch.only_if_ahead ? kFarAhead : 1)) return;
  const bool afresh = asker.fetch.from < tail.start();
  if ((afresh && !starts_early_enough(tail, context_.run->options.first_tick, saved)) || congested(to))
    return;
  asker.shipment = pack_shipment(tail, asker.fetch, saved, confirmed);
  if (!asker.shipment) return;
  asker.waiting = false;
  asker.large = split_off_state(*asker.shipment);
  asker.offset = 0;
}

// One in each poll, so that ticks go on in between. True once all have gone.
bool Shipper::send_pieces(NodeId to, Asker& asker) {
  if (!asker.large) return true;
  if (congested(to)) return false;
  msg::StatePiece piece = piece_of(*asker.large, asker.offset);
  asker.offset += piece.bytes.size();
  context_.send(to, std::move(piece), Channel::kBulk);
  if (asker.offset == bytes_in_pieces(*asker.large)) asker.large.reset();
  context_.wake_at(context_.now + 1);
  return !asker.large;
}

void Shipper::send(NodeId to, Asker& asker, msg::Shipment shipment, Tick rank) {
  std::size_t bytes = 0;
  for (const BlockPtr& block : shipment.blocks) bytes += block->bytes();
  for (const CheckpointPtr& checkpoint : shipment.checkpoints) bytes += checkpoint->state.size();
  if (bytes <= kMostEncodedBetweenTicks) return context_.send(to, std::move(shipment), Channel::kBulk);

  asker.encoding = true;
  const auto message = std::make_shared<Bytes>();
  context_.host.compute(
      rank,
      [message, envelope = Envelope{context_.run->id, std::move(shipment)}](Parallel& /*parallel*/) {
        *message = encode_envelope(envelope);
      },
      lifeline_.guard([this, to, message, &asker] {
        asker.encoding = false;
        context_.send_encoded(to, std::move(*message), Channel::kBulk);
      }));
}

}  // namespace myelin
