#include "node/shipper.h"

#include <utility>

#include "node/shipping.h"
#include "store/spill.h"

namespace myelin {
namespace {

constexpr std::size_t kMaxBacklog = 1 << 20;
// Less, so that pieces never keep blocks out.
constexpr std::size_t kMaxBacklogForPieces = 256 << 10;
// The asker renews its fetch with each block that it finishes, so one block ahead could be a dead heat.
constexpr Tick kFarAhead = 2 * kBlockTicks;
constexpr Nanos kBacklogWait = 2 * kMillisecond;
constexpr Nanos kCrossingTime = 500 * kMillisecond;
constexpr std::size_t kMostEncodedBetweenTicks = 256 << 10;
// A node that comes back asks for the tails of all its modules at once, and seals must not wait for their
// sum.
constexpr std::size_t kMostEncodedOfALongTail = 16 << 10;
constexpr std::size_t kFewBlocks = 4;
// A message begins anew with each connection. After so long without headway, small ones are sent for a while.
constexpr Nanos kMostTimeInVain = 2 * kSecond;
constexpr Nanos kTimeOfSmallShipments = 60 * kSecond;

// A reserve would never catch up with it. A tail spans up to two chunks, or more if it has pages.
bool outgrows_trickle(const Tail& tail) {
  return tail.bytes() > std::max(tail.end() - tail.start(), 2 * kChunkTicks) * kTrickleBytesPerTick;
}

// A checkpoint counts only once the saved mark is kLongestReach past it, so a newer one would gain nothing.
// But a head start is on time the sooner, the less it has to compute.
bool is_fresh(const Tail& tail, const msg::Fetch& fetch) {
  return tail.checkpoints().back()->tick + (fetch.state_only ? 2 * kBlockTicks : kLongestReach) >= tail.end();
}

}  // namespace

void Shipper::receive(NodeId from, const msg::Fetch& fetch) {
  Asker& asker = askers_[from];
  // A large shipment takes longer than the asker waits before it asks again.
  const bool under_way = asker.held_up() || context_.host.backlog(from, asker.channel()) > 0;
  const msg::Fetch before = std::exchange(asker.fetch, fetch);
  const bool promoted = fetch.in_reserve != before.in_reserve;
  if (promoted) asker.sent_until = 0;
  if (promoted || (asker.transfer && asker.transfer->trickles && computes(from, fetch.module)))
    asker.transfer.reset();
  const bool moved = promoted || fetch.from != before.from || fetch.reach != before.reach;
  if (moved) asker.in_vain_since = kNever;
  if (moved || !under_way) asker.waiting = true;
}

bool Shipper::await_fresh_checkpoint(NodeId to, const Tail& tail) {
  constexpr Nanos kTimeToMakeOne = 6 * kBlockTicks * kTickLength;
  Asker& asker = askers_[to];
  if (is_fresh(tail, asker.fetch) || !asker.waiting || asker.transfer ||
      context_.now - kCrossingTime < asker.fresh_by)
    return false;
  asker.fresh_by = context_.now + kTimeToMakeOne;
  return true;
}

void Shipper::receive(NodeId from, const msg::StatePiece& receipt) {
  Asker& asker = askers_[from];
  Received& received = asker.received;
  const CheckpointPtr checkpoint = received.checkpoint.lock();
  if (!checkpoint || checkpoint->tick != receipt.tick) return;
  if (receipt.offset > std::exchange(received.bytes, receipt.offset)) {
    received.rewound = false;
  } else if (asker.transfer && !std::exchange(received.rewound, true)) {
    asker.transfer->offset = next_piece(*checkpoint, received.bytes);
  }
}

void Shipper::poll(const Tail& tail, Tick confirmed) {
  for (auto& [node, asker] : askers_) {
    if (asker.waiting && !asker.held_up()) answer(node, asker, tail, confirmed);
    if (asker.transfer && !asker.encoding) send_piece(node, asker, tail);
  }
}

bool Shipper::computes(NodeId asker, ModuleId module) const {
  const Holder* holder = context_.placement.find(module, asker);
  return holder != nullptr && holder->computes;
}

// It only stores, beside two copies that compute. So nothing waits for its checkpoints.
bool Shipper::is_spare(NodeId asker, ModuleId module) const {
  return context_.run->options.paced && context_.running() && !computes(asker, module) &&
         std::ranges::count_if(context_.placement.holders[module], &Holder::computes) >= 2;
}

bool Shipper::congested(NodeId to, Channel channel, std::size_t most_bytes) {
  if (context_.host.backlog(to, channel) <= most_bytes) return false;
  context_.wake_at(context_.now + kBacklogWait);
  return true;
}

void Shipper::answer(NodeId to, Asker& asker, const Tail& tail, Tick confirmed) {
  const Tick saved = context_.progress.saved;
  msg::Fetch fetch = asker.fetch;
  const Tick ahead = tail.reach() - std::max(fetch.from, fetch.reach);
  const bool has_wanted = fetch.skips && tail.checkpoints().back()->tick > fetch.checkpoint;
  if (ahead < (fetch.only_if_ahead && !has_wanted ? kFarAhead : 1)) return;
  if (fetch.in_reserve && outgrows_trickle(tail)) return;
  const bool afresh = fetch.from < tail.start();
  if (afresh && !starts_early_enough(tail, context_.run->options.first_tick, saved)) return;
  if (afresh && fetch.lean && !is_fresh(tail, fetch) && !context_.reached(asker.fresh_by)) return;
  // An asker that computes renews its fetch with each block. Sending the same blocks behind each other would
  // fill the wire, so they wait until it is free.
  const bool repeats =
      !afresh && fetch.from < asker.sent_until && context_.now < asker.sent_blocks_at + kCrossingTime;
  if (congested(to, asker.channel(), repeats ? 0 : kMaxBacklog)) return;

  if (afresh) asker.transfer.reset();
  if (asker.transfer) fetch.checkpoint = kMaxTick;
  if (context_.now < asker.sent_at + kCrossingTime)
    fetch.checkpoint = std::max(fetch.checkpoint, asker.sent_checkpoint);
  if (context_.now - kMostTimeInVain > asker.in_vain_since)
    asker.small_until = context_.now + kTimeOfSmallShipments;
  const std::size_t full = context_.now < asker.small_until ? kSmallShipment : kFullShipment;
  std::optional<msg::Shipment> shipment = pack_shipment(tail, fetch, saved, confirmed, full);
  if (!shipment) return;
  asker.in_vain_since = std::min(asker.in_vain_since, context_.now);
  asker.waiting = false;
  if (!ends_with_large_checkpoint(*shipment, full))
    return send(to, asker, asker.channel(), std::move(*shipment), tail);

  // Saving may be waiting for the blocks, so they go first, and go on between the pieces.
  if (!afresh || shipment->checkpoints.size() > 1) {
    msg::Shipment later{.module = fetch.module,
                        .saved = saved,
                        .checkpoints = {shipment->checkpoints.back()},
                        .blocks = {shipment->blocks.back()}};
    shipment->checkpoints.pop_back();
    send(to, asker, asker.channel(), std::exchange(*shipment, std::move(later)), tail);
  }
  CheckpointPtr checkpoint = split_off_state(*shipment);
  const std::size_t received = asker.received.checkpoint.lock() == checkpoint ? asker.received.bytes : 0;
  asker.received = {checkpoint, received};
  asker.transfer = {checkpoint, std::move(*shipment), next_piece(*checkpoint, received),
                    !afresh && is_spare(to, fetch.module) && !outgrows_trickle(tail)};
}

// One in each poll, so that ticks go on in between.
void Shipper::send_piece(NodeId to, Asker& asker, const Tail& tail) {
  Transfer& transfer = *asker.transfer;
  const Channel channel = transfer.trickles ? Channel::kTrickle : asker.channel();
  if (congested(to, channel, kMaxBacklogForPieces)) return;
  msg::StatePiece piece = piece_of(*transfer.checkpoint, transfer.offset);
  transfer.offset += piece.bytes.size();
  context_.send(to, packed(std::move(piece)), channel);
  context_.wake_at(context_.now + 1);
  if (transfer.offset < bytes_in_pieces(*transfer.checkpoint)) return;
  send(to, asker, channel, std::move(transfer.shipment), tail);
  asker.transfer.reset();
}

void Shipper::send(NodeId to, Asker& asker, Channel channel, msg::Shipment shipment, const Tail& tail) {
  if (!shipment.checkpoints.empty()) {
    asker.sent_checkpoint = shipment.checkpoints.back()->tick;
    asker.sent_at = context_.now;
  }
  asker.sent_until = shipment.blocks.empty() ? 0 : std::min(shipment.blocks.back()->to(), tail.end());
  asker.sent_blocks_at = context_.now;
  if (std::ranges::any_of(shipment.blocks, is_spilled))
    return send_from_disk(to, asker, channel, std::move(shipment));
  if (bytes_in(shipment) <=
      (shipment.blocks.size() > kFewBlocks ? kMostEncodedOfALongTail : kMostEncodedBetweenTicks))
    return context_.send(to, std::move(shipment), channel);

  asker.encoding = true;
  const auto message = std::make_shared<Bytes>();
  // After the ticks that are being computed now, but not after all later ones: saving may wait for it.
  context_.host.compute(
      tail.end() + kBlockTicks,
      [message, envelope = Envelope{context_.run->id, std::move(shipment), context_.run->generation}](
          Parallel& /*parallel*/) { *message = encode_envelope(envelope); },
      lifeline_.guard([this, to, message, &asker, channel] {
        asker.encoding = false;
        context_.send_encoded(to, std::move(*message), channel);
      }));
}

void Shipper::send_from_disk(NodeId to, Asker& asker, Channel channel, msg::Shipment shipment) {
  asker.encoding = true;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run, shipment = std::move(shipment)](Files& files) {
        msg::Shipment whole = shipment;
        unspill(files, whole.blocks);
        return encode_envelope({run->id, std::move(whole), run->generation});
      },
      [this, to, &asker, channel](Bytes message, const std::string& error) {
        asker.encoding = false;
        if (error.empty()) context_.send_encoded(to, std::move(message), channel);
      });
}

}  // namespace myelin
