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

}  // namespace

PacketPath::PacketPath(NodeId self, const PacketKey& outgoing, const PacketKey& incoming,
                       Repetition& repetition, Wire wire)
    : wire_(std::move(wire)), repetition_(repetition), sealer_(outgoing, self), opener_(incoming) {}

void PacketPath::send(std::span<Bytes> messages, SendQueue& stream, Nanos now) {
  // Rare messages stay on the connection: the other side would take each pause for a failure.
  const bool frequent = std::exchange(last_sent_, now) > now - kListenTime / 2;
  std::size_t smallest_refused = 0;
  for (Bytes& message : messages) {
    const std::size_t bytes = kPacketOverhead + sizeof(PacketLength) + message.size();
    if (bytes > proven_bytes_) {
      if (smallest_refused == 0 || bytes < smallest_refused) smallest_refused = bytes;
      const bool pieced = proven_bytes_ >= kSmallProbeBytes && message.size() <= kMostPiecedBytes;
      pieced ? send_pieces(message, now) : stream.push(std::move(message));
      continue;
    }
    if (body_.size() + bytes > proven_bytes_) send_body(now);
    append_message(body_, message);
  }
  if (!body_.empty()) send_body(now);
  if (smallest_refused > 0 && frequent && now >= next_probe_) probe(smallest_refused, now);
}

void PacketPath::seal(PacketKind kind) {
  sealer_.seal(kind, body_, wire_.add_packet(kPacketOverhead + body_.size()));
}

void PacketPath::send_body(Nanos now) {
  seal(PacketKind::kMessages);
  if (repetition_.wanted(now)) {
    seal(PacketKind::kRepeat);
    ++repetition_.packets;
  }
  body_.clear();
}

void PacketPath::send_pieces(ByteView message, Nanos now) {
  if (!body_.empty()) send_body(now);
  const std::size_t room = proven_bytes_ - kPacketOverhead - kPieceOverhead;
  PieceHeader header{++pieced_messages_, 0, static_cast<std::uint16_t>(message.size())};
  for (std::size_t offset = 0; offset < message.size(); offset += room) {
    header.offset = static_cast<std::uint16_t>(offset);
    append_piece(body_, header, message.subspan(offset, std::min(room, message.size() - offset)));
    send_body(now);
  }
}

// The small size comes first, since a path may silently drop what this machine takes to fit.
void PacketPath::probe(std::size_t needed_bytes, Nanos now) {
  next_probe_ = now + probe_gap_;
  const std::size_t largest = std::min(wire_.largest_packet(), kMaxPacketBytes);
  const bool takes_pieces = needed_bytes <= kMostPiecedBytes && proven_bytes_ < largest;
  if (largest <= kPacketOverhead || (needed_bytes > largest && !takes_pieces)) return;
  body_.resize((proven_bytes_ == 0 ? std::min(kSmallProbeBytes, largest) : largest) - kPacketOverhead);
  seal(PacketKind::kProbe);
  body_.clear();
  probe_gap_ = std::min(2 * probe_gap_, kLongestProbeGap);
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
    if (const auto whole = pieces_.add(*body)) wire_.deliver(*whole);
    return;
  }
  while (!body->empty()) wire_.deliver(take_message(*body));
}

void PacketPath::receive_notice(ByteView notice) {
  const std::size_t arrived = decode<Notice>(notice).arrived_bytes;
  MYELIN_WELL_FORMED(arrived <= kMaxPacketBytes);
  if (arrived == 0) return distrust();
  proven_bytes_ = std::max(proven_bytes_, arrived);
  probe_gap_ = kFirstProbeGap;
  next_probe_ = 0;
}

void PacketPath::check_silence(SendQueue& stream) {
  if (std::exchange(heard_, false) || !std::exchange(listening_, false)) return;
  stream.push(encode(Notice{}), Addressee::kTransport);
}

}  // namespace myelin::posix
