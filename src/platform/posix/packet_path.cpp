#include "platform/posix/packet_path.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "base/errors.h"

namespace myelin::posix {
namespace {

struct Notice {
  enum class Kind : std::uint8_t { kProbeArrived, kNoLargerArrives, kTooManyLost };
  Kind kind = Kind::kProbeArrived;
  std::uint32_t bytes = 0;
  MYELIN_FIELDS(kind, bytes)
};

void tell(SendQueue& stream, Notice::Kind kind, std::size_t bytes = 0) {
  stream.push(encode(Notice{kind, static_cast<std::uint32_t>(bytes)}), Addressee::kTransport);
}

// Fewer may be strays.
constexpr std::int64_t kTellingPackets = 8;
constexpr std::int64_t kTellingPiecedMessages = 4;
// With more, asking again gets nowhere, since the answer is as likely to be lost. Repeats are counted in.
constexpr double kBearablePacketLoss = 0.2;
constexpr double kBearablePiecedLoss = 0.5;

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
  // A probe would soon get through by luck.
  if (std::exchange(too_lossy_, false)) next_probe_ = now + kLongestProbeGap;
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
  const std::size_t bytes = proven_bytes_ < kSmallProbeBytes ? std::min(kSmallProbeBytes, largest) : largest;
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
  const PacketHeader header = peek_header(packet).value();
  if (header.kind == PacketKind::kProbe) {
    if (!std::exchange(listening_, true)) {
      packets_.forgive();
      pieces_.messages().forgive();
    }
    return tell(stream, Notice::Kind::kProbeArrived, packet.size());
  }
  packets_.see(static_cast<std::int64_t>(header.number & INT64_MAX));
  packets_.count_arrival();
  largest_arrived_ = std::max(largest_arrived_, packet.size());
  if (is_piece(*body)) {
    if (const auto whole = pieces_.add(*body)) deliver_(*whole);
    return;
  }
  while (!body->empty()) deliver_(take_message(*body));
}

void PacketPath::receive_notice(ByteView notice) {
  const auto [kind, bytes] = decode<Notice>(notice);
  MYELIN_WELL_FORMED(kind <= Notice::Kind::kTooManyLost && bytes <= kMaxPacketBytes);
  too_lossy_ = kind == Notice::Kind::kTooManyLost;
  if (kind != Notice::Kind::kProbeArrived) {
    proven_bytes_ = std::min<std::size_t>(proven_bytes_, bytes);
    return;
  }
  proven_bytes_ = std::max<std::size_t>(proven_bytes_, bytes);
  probe_gap_ = kFirstProbeGap;
  next_probe_ = 0;
}

void PacketPath::check_arrivals(SendQueue& stream) {
  if (!listening_) return;
  if (std::exchange(heard_, false)) return judge_losses(stream);
  listening_ = false;
  tell(stream, Notice::Kind::kNoLargerArrives);
}

void PacketPath::judge_losses(SendQueue& stream) {
  const std::optional<double> lost = packets_.judge(kTellingPackets);
  const std::optional<double> pieced_lost = pieces_.messages().judge(kTellingPiecedMessages);
  if (lost > kBearablePacketLoss || pieced_lost > kBearablePiecedLoss) {
    listening_ = false;
    tell(stream, Notice::Kind::kTooManyLost);
  } else if (lost) {
    // The few may be all the large ones, and a run can stand still for those while small ones flow.
    tell(stream, Notice::Kind::kNoLargerArrives, largest_arrived_);
  }
  if (packets_.clean()) largest_arrived_ = 0;
}

}  // namespace myelin::posix
