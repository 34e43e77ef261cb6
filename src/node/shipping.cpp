#include "node/shipping.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "node/float_packing.h"
#include "protocol/run_context.h"

namespace myelin {
namespace {

constexpr std::size_t kLargeCheckpoint = 512 << 10;
constexpr std::size_t kPieceBytes = kSmallShipment;

}  // namespace

bool starts_early_enough(const Tail& tail, Tick first_tick, Tick saved) {
  return tail.base() <= latest_base(first_tick, saved);
}

std::optional<msg::Shipment> pack_shipment(const Tail& tail, const msg::Fetch& fetch, Tick saved,
                                           Tick confirmed, std::size_t full) {
  msg::Shipment shipment{.module = fetch.module, .afresh = fetch.from < tail.start(), .saved = saved};
  if (shipment.afresh && fetch.state_only) {
    shipment.checkpoints = {tail.checkpoints().back()};
    return shipment;
  }
  // Only a head start may begin elsewhere.
  if (shipment.afresh && tail.start() % kChunkTicks != 0) return std::nullopt;
  const bool lean = shipment.afresh && fetch.lean;
  Tick tick =
      lean ? round_down(tail.checkpoints().back()->tick, kChunkTicks) : std::max(fetch.from, tail.start());
  if (tick >= tail.reach()) return std::nullopt;

  // Not just the newest: the asker can prune only behind one that is well under the saved mark.
  const auto last = tail.checkpoints().end();
  auto next = lean ? last - 1 : tail.checkpoints().begin();
  std::size_t bytes = 0;
  const auto add_checkpoint = [&] { bytes += shipment.checkpoints.emplace_back(*next++)->state.size(); };
  if (shipment.afresh) add_checkpoint();
  while (next != last && (*next)->tick <= fetch.checkpoint) ++next;
  do {
    bytes += shipment.blocks.emplace_back(tail.block_at(tick))->bytes();
    tick += kBlockTicks;
    while (next != last && (*next)->tick <= tick && (bytes < full || shipment.checkpoints.empty()))
      add_checkpoint();
  } while (tick < tail.reach() && bytes < full);

  confirmed = std::min(confirmed, tick);
  if (confirmed > tail.start()) shipment.confirmed = {confirmed, tail.digest_at(confirmed)};
  return shipment;
}

std::size_t bytes_in(const msg::Shipment& shipment) {
  std::size_t bytes = 0;
  for (const BlockPtr& block : shipment.blocks) bytes += block->bytes();
  for (const CheckpointPtr& checkpoint : shipment.checkpoints) bytes += checkpoint->state.size();
  return bytes;
}

// One that fills a shipment is always its last.
bool ends_with_large_checkpoint(const msg::Shipment& shipment, std::size_t full) {
  return !shipment.checkpoints.empty() &&
         shipment.checkpoints.back()->state.size() >= std::min(kLargeCheckpoint, full + 1);
}

CheckpointPtr split_off_state(msg::Shipment& shipment) {
  CheckpointPtr& last = shipment.checkpoints.back();
  shipment.pieced = true;
  Bytes rest = piece_of(*last, bytes_in_pieces(*last)).bytes;
  return std::exchange(last, std::make_shared<Checkpoint>(Checkpoint{last->module, last->tick, last->digest,
                                                                     std::move(rest), last->pages}));
}

std::size_t bytes_in_pieces(const Checkpoint& checkpoint) {
  return (checkpoint.state.size() - 1) / kPieceBytes * kPieceBytes;
}

msg::StatePiece piece_of(const Checkpoint& checkpoint, std::size_t offset) {
  const ByteView bytes =
      ByteView(checkpoint.state).subspan(offset, std::min(kPieceBytes, checkpoint.state.size() - offset));
  return {checkpoint.module, checkpoint.tick, static_cast<std::uint32_t>(checkpoint.state.size()),
          static_cast<std::uint32_t>(offset), Bytes(bytes.begin(), bytes.end())};
}

msg::StatePiece packed(msg::StatePiece piece) {
  Bytes bytes = pack_floats(piece.bytes);
  piece.packed = bytes.size() < piece.bytes.size();
  if (piece.packed) piece.bytes = std::move(bytes);
  return piece;
}

std::size_t next_piece(const Checkpoint& checkpoint, std::size_t received) {
  return std::min(received / kPieceBytes * kPieceBytes, bytes_in_pieces(checkpoint) - kPieceBytes);
}

std::optional<msg::StatePiece> StateAssembly::add(NodeId from, const msg::StatePiece& piece) {
  if (is_receipt(piece)) return std::nullopt;
  auto& [tick, size, state] = begun_[from];
  if (piece.offset == 0) {
    tick = piece.tick;
    size = piece.size;
    state.clear();
    state.reserve(size);
  }
  msg::StatePiece receipt{piece.module, piece.tick, piece.size};
  if (piece.tick != tick || piece.size != size) return receipt;
  if (piece.offset < state.size()) return std::nullopt;
  if (piece.offset == state.size()) {
    const Bytes plain = piece.packed ? unpack_floats(piece.bytes) : piece.bytes;
    MYELIN_WELL_FORMED(state.size() + plain.size() <= size);
    append(state, plain);
  }
  receipt.offset = static_cast<std::uint32_t>(state.size());
  return receipt;
}

std::optional<std::size_t> StateAssembly::lacking(NodeId from) const {
  const auto begun = begun_.find(from);
  if (begun == begun_.end()) return std::nullopt;
  return begun->second.size - begun->second.state.size();
}

bool StateAssembly::complete(NodeId from, msg::Shipment& shipment) {
  if (!shipment.pieced) return true;
  CheckpointPtr& last = shipment.checkpoints.back();
  auto& [tick, size, state] = begun_[from];
  if (last->tick != tick || state.size() + last->state.size() != size) return false;
  append(state, last->state);
  last = std::make_shared<Checkpoint>(
      Checkpoint{last->module, last->tick, last->digest, std::move(state), last->pages});
  begun_.clear();
  return true;
}

bool unpack_shipment(const msg::Shipment& shipment, Tail& tail) {
  for (const BlockPtr& block : shipment.blocks) {
    if (block->from != tail.end()) continue;
    if (!tail.continues_with(*block)) return false;
    tail.extend(block);
  }
  for (const CheckpointPtr& checkpoint : shipment.checkpoints) tail.add(checkpoint);
  return true;
}

}  // namespace myelin
