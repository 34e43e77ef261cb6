#include "platform/posix/packet_path.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "base/errors.h"

namespace myelin::posix {
namespace {

struct Notice {
  std::uint32_t arrived_bytes = 0;  // of a probe; 0 once nothing arrives
  MYELIN_FIELDS(arrived_bytes)
};

std::size_t packet_bytes(ByteView message) { return kPacketOverhead + sizeof(PacketLength) + message.size(); }

}  // namespace

PacketPath::PacketPath(NodeId self, const PacketKey& outgoing, const PacketKey& incoming,
                       std::size_t largest_packet, Repetition& repetition,
                       std::function<void(ByteView)> deliver)
    : deliver_(std::move(deliver)),
      repetition_(repetition),
      sealer_(outgoing, self),
      largest_bytes_(std::min(largest_packet, kMaxPacketBytes)),
      opener_(incoming) {}

bool PacketPath::try_to_send(ByteView message, Nanos now, const AddPacket& add_packet) {
  const bool needs_probe = proven_bytes_ < std::min(packet_bytes(message), largest_bytes_.load());
  if (needs_probe || !send_packets(message, now, add_packet)) return false;
  last_sent_.store(now, std::memory_order_relaxed);
  return true;
}

void PacketPath::send(Bytes message, SendQueue& stream, Nanos now, const AddPacket& add_packet) {
  // Rare messages stay on the connection: the other side would take each pause for a failure.
  const bool frequent = last_sent_.exchange(now) > now - kListenTime / 2;
  const std::size_t bytes = packet_bytes(message);
  if (!send_packets(message, now, add_packet)) stream.push(std::move(message));
  if (bytes > proven_bytes_ && frequent && now >= next_probe_) probe(bytes, now, add_packet);
}

bool PacketPath::send_packets(ByteView message, Nanos now, const AddPacket& add_packet) {
  const std::size_t proven = proven_bytes_;
  thread_local Bytes body;
  if (packet_bytes(message) <= proven) {
    body.clear();
    append_message(body, message);
    send_body(body, now, add_packet);
    return true;
  }
  if (proven < kSmallProbeBytes || message.size() > kMostPiecedBytes) return false;
  const std::size_t room = proven - kPacketOverhead - kPieceOverhead;
  PieceHeader header{++pieced_messages_, 0, static_cast<std::uint16_t>(message.size())};
  for (std::size_t offset = 0; offset < message.size(); offset += room) {
    header.offset = static_cast<std::uint16_t>(offset);
    body.clear();
    append_piece(body, header, message.subspan(offset, std::min(room, message.size() - offset)));
    send_body(body, now, add_packet);
  }
  return true;
}

void PacketPath::send_body(ByteView body, Nanos now, const AddPacket& add_packet) {
  const auto room = [&] { return add_packet(kPacketOverhead + body.size()); };
  if (!repetition_.wanted(now)) return sealer_.seal(PacketKind::kMessages, body, room());
  sealer_.seal(PacketKind::kMessages, body, room(), room);
  ++repetition_.packets;
}

// The small size comes first, since a path may silently drop what this machine takes to fit.
void PacketPath::probe(std::size_t needed_bytes, Nanos now, const AddPacket& add_packet) {
  next_probe_ = now + probe_gap_;
  const std::size_t largest = largest_bytes_;
  const bool takes_pieces = needed_bytes <= kMostPiecedBytes && proven_bytes_ < largest;
  if (largest <= kPacketOverhead || (needed_bytes > largest && !takes_pieces)) return;
  const std::size_t bytes = proven_bytes_ == 0 ? std::min(kSmallProbeBytes, largest) : largest;
  sealer_.seal(PacketKind::kProbe, Bytes(bytes - kPacketOverhead), add_packet(bytes));
  probe_gap_ = std::min(2 * probe_gap_, kLongestProbeGap);
}

void PacketPath::narrow() {
  largest_bytes_ = std::min(largest_bytes_.load(), kSmallProbeBytes);
  proven_bytes_ = 0;
}

void PacketPath::receive(std::span<std::uint8_t> packet, SendQueue& stream, Nanos now) {
  auto body = opener_.open(packet);
  if (!body) return;
  heard_ = true;
  if (opener_.take_loss()) repetition_.note_loss(now);
  if (peek_header(packet).value().kind == PacketKind::kProbe) {
    listening_ = true;
    stream.push(encode(Notice{static_cast<std::uint32_t>(packet.size())}), Addressee::kTransport);
    return;
  }
  if (is_piece(*body)) {
    if (const auto whole = pieces_.add(*body)) deliver_(*whole);
    return;
  }
  while (!body->empty()) deliver_(take_message(*body));
}

void PacketPath::receive_notice(ByteView notice) {
  const std::size_t arrived = decode<Notice>(notice).arrived_bytes;
  MYELIN_WELL_FORMED(arrived <= kMaxPacketBytes);
  proven_bytes_ = arrived == 0 ? 0 : std::max(proven_bytes_.load(), arrived);
  if (arrived == 0) return;
  probe_gap_ = kFirstProbeGap;
  next_probe_ = 0;
}

void PacketPath::check_silence(SendQueue& stream) {
  if (std::exchange(heard_, false) || !std::exchange(listening_, false)) return;
  stream.push(encode(Notice{}), Addressee::kTransport);
}

}  // namespace myelin::posix
