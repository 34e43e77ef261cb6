// Small messages between a client and a node can go by UDP as well as over their connection. The packet waits
// for nothing that was sent before it, nor for the node's own thread. The connection still carries
// everything, so nobody has to find out whether packets get through.
#pragma once

#include <map>
#include <mutex>

#include "base/published.h"
#include "platform/posix/packet_socket.h"
#include "platform/tick_host.h"

namespace myelin::posix {

struct PacketKeys {
  PacketKey outgoing;
  PacketKey incoming;
};

// A node's side, for all its clients. A client gets packets once it has sent one, at the address of its last.
class PacketsOfClients {
 public:
  // For any thread.
  void send(Peer client, ByteView message, PacketBatch& packets) const;

  // The rest is for the receiving thread.
  void open(Peer client, const PacketKeys& keys);
  void close(Peer client);
  // The message in it. Empty if it has none, or is forged, damaged or repeated.
  ByteView receive(Peer client, std::span<std::uint8_t> packet, const Endpoint& from);

 private:
  struct Route {
    std::shared_ptr<PacketSealer> sealer;
    Endpoint to;
  };
  struct Client {
    PacketOpener opener;
    Route route;
  };
  void publish_routes();

  std::map<Peer, Client> clients_;
  Published<std::map<Peer, Route>> routes_;
};

// A client's side, for the life of its connection to one node.
class PacketsOfNode : public std::enable_shared_from_this<PacketsOfNode> {
 public:
  PacketsOfNode(asio::io_context& io, Endpoint node, Peer known_as, const PacketKeys& keys,
                std::function<void(ByteView)> deliver);

  // The first opens the socket, so a client that only reads the record has none.
  void send(ByteView message);

 private:
  void await_packets();
  void receive();

  asio::ip::udp::socket socket_;
  const Endpoint node_;
  PacketSealer sealer_;
  PacketOpener opener_;
  const std::function<void(ByteView)> deliver_;
};

// All of a client's. Any thread may send.
class PacketsOfNodes {
 public:
  // Null while there is no connection.
  void set(NodeId node, std::shared_ptr<PacketsOfNode> packets);
  void send(NodeId node, ByteView message);

 private:
  std::mutex mutex_;
  std::map<NodeId, std::shared_ptr<PacketsOfNode>> nodes_;
};

}  // namespace myelin::posix
