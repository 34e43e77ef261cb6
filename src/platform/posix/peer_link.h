#pragma once

#include <deque>

#include "platform/posix/connection.h"
#include "platform/posix/dialer.h"
#include "platform/posix/tick_loop.h"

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
  std::function<bool()> has_present_to_send;
  std::uint64_t greetings = 0;
  TickLoop* ticks = nullptr;  // null in a client
  PacketsOfNodes packets{};   // only in a client
  Clock::time_point next_trickle{};

  Greeting greeting(NodeId to, const std::string& to_name, Channel channel) {
    return {kTransportVersion, self, to, channel, incarnation, ++greetings, name, to_name};
  }
};

PacketKeys packet_keys(const TlsSession& tls, Side own);

// One channel to one node. Both directions share one connection, made by whichever side first needs it.
// The urgent link gives the datagrams their keys, and carries those that no packet does.
class PeerLink {
 public:
  PeerLink(Station& station, NodeId node, Channel channel, const Address& address);

  // True for the first message since the last flush().
  bool push(Bytes message);
  // Sends what was pushed, or with `due` holds it for release(). It never overtakes earlier messages.
  void flush(std::optional<Clock::time_point> due);
  void release(Clock::time_point time);
  bool awaits_the_wire() const { return connection_ && connection_->backlog() > 0; }
  std::size_t backlog() const;
  std::uint64_t bytes_received() const { return connection_ ? connection_->bytes_received() : 0; }

  // A connection that stands goes on.
  void move_to(const Address& address) { dialer_.move_to(address_ = address); }
  // The node has called us.
  void answer(const std::shared_ptr<Connection>& connection, const Greeting& greeting);

  // From the tick path. What was meant for an earlier connection is dropped.
  void carry(Datagrams::Overflow& overflow);

 private:
  struct Delayed {
    Clock::time_point due;
    SendQueue messages;
  };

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

  SendQueue pushed_;
  std::deque<Delayed> delayed_;
  std::size_t delayed_bytes_ = 0;
  SendQueue unconnected_;

  Dialer dialer_;
  std::shared_ptr<Connection> call_;  // ours, not answered yet
  bool call_greeted_ = false;
  std::shared_ptr<Connection> connection_;
  Greeting last_greeting_;
  std::uint64_t paths_ = 0;  // opened so far
  bool has_path_ = false;
};

}  // namespace myelin::posix
