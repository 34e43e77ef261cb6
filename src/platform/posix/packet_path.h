#pragma once

#include <functional>

#include "platform/posix/framing.h"
#include "platform/posix/packet_pieces.h"
#include "platform/posix/repetition.h"

namespace myelin::posix {

// The datagrams to and from one node, for the life of one urgent connection. It knows no socket or clock.
//
// A size of packet is used once the other side has said, in a notice over the connection, that a probe of
// that size arrived. When packets stop arriving it says that too. While they flow, nothing else is sent.
class PacketPath {
 public:
  static constexpr std::size_t kSmallProbeBytes = 1200;  // passes any tunnel
  // A larger message is better off with the connection's flow control.
  static constexpr std::size_t kMostPiecedBytes = 32 << 10;
  static constexpr Nanos kListenTime = 100 * kMillisecond;

  struct Wire {
    std::function<std::span<std::uint8_t>(std::size_t bytes)> add_packet;  // returns room for it
    std::function<std::size_t()> largest_packet;                           // as far as this machine knows
    std::function<void(ByteView)> deliver;
  };

  PacketPath(NodeId self, const PacketKey& outgoing, const PacketKey& incoming, Repetition& repetition,
             Wire wire);

  // Puts `messages` into as few packets as it can, in pieces if need be, and moves the rest to `stream`.
  void send(std::span<Bytes> messages, SendQueue& stream, Nanos now);
  // Throws DecodeError only for what the other side really sent.
  void receive(std::span<std::uint8_t> packet, SendQueue& stream, Nanos now);
  void receive_notice(ByteView notice);
  // Call it every kListenTime while listening().
  void check_silence(SendQueue& stream);
  // Until a new probe arrives, all goes over the connection.
  void distrust() { proven_bytes_ = 0; }

  bool listening() const { return listening_; }
  // Whether seconds of probing have had no answer at all.
  bool blocked() const { return proven_bytes_ == 0 && probe_gap_ == kLongestProbeGap; }

 private:
  static constexpr Nanos kFirstProbeGap = 10 * kMillisecond;
  static constexpr Nanos kLongestProbeGap = 4 * kSecond;

  void seal(PacketKind kind);
  void send_body(Nanos now);
  void send_pieces(ByteView message, Nanos now);
  void probe(std::size_t needed_bytes, Nanos now);

  Wire wire_;
  Repetition& repetition_;
  PacketSealer sealer_;
  Bytes body_;
  std::uint32_t pieced_messages_ = 0;
  std::size_t proven_bytes_ = 0;
  Nanos last_sent_ = -kNever;
  Nanos next_probe_ = 0;
  Nanos probe_gap_ = kFirstProbeGap;

  PacketOpener opener_;
  PieceAssembly pieces_;
  bool listening_ = false;  // the other side believes that its packets arrive
  bool heard_ = false;      // since the last check
};

}  // namespace myelin::posix
