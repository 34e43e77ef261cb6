#pragma once

#include <map>
#include <random>

#include "base/published.h"
#include "platform/host.h"
#include "platform/posix/packet_path.h"
#include "platform/posix/packet_socket.h"

namespace myelin::posix {

// A node's datagrams to and from all its peers: what goes in packets, and what the connections must carry.
// It makes no system call.
class Datagrams {
 public:
  // What an urgent connection provides.
  struct Route {
    std::uint64_t number;  // tells it from earlier ones to the same node; never 0
    Endpoint to;
    NodeId known_as;  // this node's number at the other end
    PacketKey outgoing;
    PacketKey incoming;
    std::size_t largest_packet;
  };
  // For the urgent connection.
  struct Overflow {
    Peer peer = 0;
    std::uint64_t path = 0;  // the number of the route that it belongs to, if any
    SendQueue messages;
    std::string fault;  // why the connection should close
  };

  // Without `has_socket`, connections carry everything.
  Datagrams(std::size_t nodes, bool has_socket, std::uint64_t seed,
            std::function<void(Peer, ByteView)> deliver);

  using Messages = std::vector<std::pair<Peer, Bytes>>;

  // These three are for any thread. False if send() must see to the message.
  bool try_to_send(Peer to, ByteView message, Nanos now, PacketBatch& packets);
  // For how long send() would keep all of them back.
  Nanos least_delay(const Messages& messages) const;
  std::uint64_t repeated_packets() const { return repetition_.packets; }

  // The rest is for the receiving thread.
  void count_overflows_by(std::function<std::uint32_t()> count) { repetition_.overflows = std::move(count); }
  void open(NodeId node, const Route& route);
  void close(NodeId node);
  void receive_notice(NodeId node, ByteView notice);
  // The route has turned out narrower than it was.
  void narrow(NodeId node);
  // The connection has taken so many bytes of its overflow.
  void acknowledge(Peer peer, std::size_t bytes);
  void impair(const LinkConditions& conditions);

  void send(Messages messages, Nanos sent);
  void receive(std::span<std::uint8_t> packet, Nanos now);
  // Ends a turn. Returns when it must be called again.
  Nanos flush(Nanos now, PacketBatch& packets, std::vector<Overflow>& overflows);

  std::size_t backlog(Peer to) const;

 private:
  struct Path {
    Path(const Route& way, Repetition& repetition, std::function<void(ByteView)> deliver)
        : route(way),
          packets(way.known_as, way.outgoing, way.incoming, way.largest_packet, repetition,
                  std::move(deliver)) {}

    const Route route;
    PacketPath packets;
    bool warned = false;
  };

  Path* path_to(Peer peer) const { return is_client(peer) ? nullptr : paths_[peer].latest(); }
  Overflow& overflow_to(Peer peer);
  void transmit(Peer to, Bytes message, Nanos now, PacketBatch& packets);
  void check_silence(Nanos now);

  const bool has_socket_;
  std::function<void(Peer, ByteView)> deliver_;
  std::vector<Published<Path>> paths_;  // by node
  NodeId paths_end_ = 0;                // none has been opened from here on
  Repetition repetition_;
  Nanos check_silence_at_ = kNever;

  Messages outgoing_;
  std::vector<Overflow> overflows_;
  std::map<Peer, std::size_t> unacknowledged_;

  LinkConditions conditions_;
  std::atomic<bool> impaired_ = false;
  std::atomic<Nanos> least_delay_ = 0;
  std::mt19937_64 random_;
  std::multimap<Nanos, std::pair<Peer, Bytes>> delayed_;
  std::vector<Nanos> last_due_;  // by node
  Bytes lost_packet_;
};

}  // namespace myelin::posix
