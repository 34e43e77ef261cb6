#pragma once

#include <functional>

#include "platform/posix/framing.h"
#include "platform/posix/packet_pieces.h"
#include "platform/posix/repetition.h"

namespace myelin::posix {

// The datagrams to and from one node, for the life of one urgent connection. It knows no socket or clock.
//
// A size of packet is used once the other side has said, in a notice over the connection, that a probe of
// that size arrived. It also says when packets stop arriving, or many are lost. While they flow, nothing else
// is sent.
class PacketPath {
 public:
  static constexpr std::size_t kSmallProbeBytes = 1200;  // passes any tunnel
  // A larger message is better off with the connection's flow control.
  static constexpr std::size_t kMostPiecedBytes = 32 << 10;
  static constexpr Nanos kListenTime = 100 * kMillisecond;

  using AddPacket = std::function<std::span<std::uint8_t>(std::size_t bytes)>;  // returns room for it

  // `largest_packet` is what the route takes, as far as this machine knows.
  PacketPath(NodeId self, const PacketKey& outgoing, const PacketKey& incoming, std::size_t largest_packet,
             Repetition& repetition, std::function<void(ByteView)> deliver);

  // For any thread: puts `message` into a packet, or into pieces. False if send() must see to it.
  bool try_to_send(ByteView message, Nanos now, const AddPacket& add_packet);

  // The rest is for the receiving thread. What cannot go in packets is moved to `stream`.
  void send(Bytes message, SendQueue& stream, Nanos now, const AddPacket& add_packet);
  // Throws DecodeError only for what the other side really sent.
  void receive(std::span<std::uint8_t> packet, SendQueue& stream, Nanos now);
  void receive_notice(ByteView notice);
  // Call it every kListenTime while listening().
  void check_arrivals(SendQueue& stream);
  // The route has turned out narrower than it was.
  void narrow();

  bool listening() const { return listening_; }
  // Whether seconds of probing have had no answer at all.
  bool blocked() const { return proven_bytes_ == 0 && probe_gap_ == kLongestProbeGap; }

 private:
  static constexpr Nanos kFirstProbeGap = 10 * kMillisecond;
  static constexpr Nanos kLongestProbeGap = 4 * kSecond;

  bool send_packets(ByteView message, Nanos now, const AddPacket& add_packet);
  void send_body(ByteView body, Nanos now, const AddPacket& add_packet);
  void probe(std::size_t needed_bytes, Nanos now, const AddPacket& add_packet);
  void judge_losses(SendQueue& stream);

  const std::function<void(ByteView)> deliver_;
  Repetition& repetition_;
  PacketSealer sealer_;
  std::atomic<std::uint32_t> pieced_messages_ = 0;
  std::atomic<std::size_t> largest_bytes_;
  std::atomic<std::size_t> proven_bytes_ = 0;  // until a probe arrives, all goes over the connection
  std::atomic<Nanos> last_sent_ = -kNever;
  Nanos next_probe_ = 0;
  Nanos probe_gap_ = kFirstProbeGap;
  bool too_lossy_ = false;  // and the next probe has yet to be put off for it

  PacketOpener opener_;
  PieceAssembly pieces_;
  LossTally packets_;
  std::size_t largest_arrived_ = 0;  // since the first loss that awaits judgement
  bool listening_ = false;           // the other side believes that its packets arrive
  bool heard_ = false;               // since the last check
};

}  // namespace myelin::posix
