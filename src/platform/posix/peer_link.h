#pragma once

#include <deque>

#include "platform/posix/connection.h"
#include "platform/posix/dialer.h"
#include "platform/posix/packet_path.h"
#include "platform/posix/packet_socket.h"

namespace myelin::posix {

// What the links of one process share.
struct Station {
  asio::io_context& io;
  TlsContext tls;
  // A step of a TLS handshake takes hundreds of microseconds, and every node calls a new leader at once.
  TaskThread handshakes{"handshakes"};
  NodeId self = kNoNode;
  std::string name;
  std::uint64_t incarnation = 0;
  std::function<void(Peer, ByteView)> received;
  std::function<void(Peer)> disconnected;
  std::function<void(NodeId, const std::string&)> note_error;  // empty once connected
  std::uint64_t greetings = 0;
  std::unique_ptr<PacketSocket> packets;  // null in a client, or if the port is taken
  Repetition repetition;

  Greeting greeting(NodeId to, const std::string& to_name, Channel channel) {
    return {kTransportVersion, self, to, channel, incarnation, ++greetings, name, to_name};
  }
};

// One channel to one node. Both directions share one connection, made by whichever side first needs it.
// The urgent link also carries the datagrams, whose keys come from its connection.
class PeerLink {
 public:
  PeerLink(Station& station, NodeId node, Channel channel, const Address& address);

  // True for the first message since the last flush().
  bool push(Channel channel, Bytes message);
  // Sends what was pushed, or with `due` holds it for release(). It never overtakes earlier messages.
  // Both only add packets to the station's socket, which the caller flushes.
  void flush(std::optional<Clock::time_point> due);
  void release(Clock::time_point time);
  std::size_t backlog() const;

  // The node has called us.
  void answer(const std::shared_ptr<Connection>& connection, const Greeting& greeting);

  // One that names this node as its sender, truly or not.
  void receive_packet(std::span<std::uint8_t> packet);
  // Call it every PacketPath::kListenTime. False once there is no more need to.
  bool check_packets();
  void distrust_packets();

 private:
  struct Batch {
    SendQueue stream;
    std::vector<Bytes> datagrams;
    std::size_t datagram_bytes = 0;

    bool empty() const { return stream.empty() && datagrams.empty(); }
    std::size_t bytes() const { return stream.bytes() + datagram_bytes; }
    void splice(Batch& later);
  };
  struct Delayed {
    Clock::time_point due;
    Batch batch;
  };

  void transmit(Batch& batch);
  void transmit(SendQueue& messages);
  void call(Socket socket);
  void check_answer(const Greeting& greeting) const;
  void adopt(std::shared_ptr<Connection> connection, const Greeting& greeting, Side side);
  void open_path(Side side);
  void hang_up();
  void fail(const std::string& reason);

  Station& station_;
  NodeId node_;
  Address address_;
  Channel channel_;
  Tolerance tolerance_;

  Batch pushed_;
  std::deque<Delayed> delayed_;
  std::size_t delayed_bytes_ = 0;
  SendQueue unconnected_;

  Dialer dialer_;
  std::shared_ptr<Connection> call_;  // ours, not answered yet
  bool call_greeted_ = false;
  std::shared_ptr<Connection> connection_;
  Greeting last_greeting_;
  std::optional<PacketPath> path_;
  bool warned_ = false;
};

}  // namespace myelin::posix
