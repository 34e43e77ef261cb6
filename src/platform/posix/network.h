#pragma once

#include <map>
#include <mutex>
#include <random>
#include <unordered_map>

#include "platform/posix/listener.h"
#include "platform/posix/peer_link.h"

namespace myelin::posix {

// A process's links to nodes, and its clients. The handlers are never called from inside send().
class Network {
 public:
  Network(asio::io_context& io, const HostOptions& options, std::uint64_t seed,
          std::function<void(Peer, ByteView)> received, std::function<void(Peer)> disconnected);

  void send(Peer to, Channel channel, Bytes message);
  void send_ahead(NodeId to, ByteView message) { station_.packets.send(to, message); }
  // Sends all that send() was given, in one write for each connection.
  void flush();
  std::size_t backlog(Peer to, Channel channel);
  std::uint64_t bytes_received(Peer from, Channel channel);
  bool add_peer(const Address& address);
  void move_peer(NodeId node, const Address& address);
  void impair_links(const LinkConditions& conditions);
  // A node's own address.
  Endpoint local() const;
  // From then on its urgent connections have datagrams.
  void attach(TickLoop& ticks) { station_.ticks = &ticks; }
  bool has_client(Peer peer) const { return clients_.contains(peer); }
  void carry(Datagrams::Overflow& overflow);
  // From any thread.
  std::string connection_error(NodeId node);

 private:
  PeerLink& link(NodeId node, Channel channel);
  bool has_present_to_send() const;
  void await_delayed();
  void answer(const std::shared_ptr<Connection>& connection, const Greeting& greeting);
  void admit_client(const std::shared_ptr<Connection>& connection);
  void forget_client(Peer peer);
  void note_error(NodeId node, const std::string& reason);

  std::vector<Address> addresses_;
  std::mt19937_64 random_;
  Station station_;
  std::vector<std::array<std::unique_ptr<PeerLink>, kChannels>>
      links_;  // by node and channel, made when first used
  std::unordered_map<Peer, std::shared_ptr<Connection>> clients_;
  Peer next_client_ = kFirstClient;
  std::optional<Listener> listener_;

  std::vector<PeerLink*> unflushed_links_;
  std::vector<Peer> unflushed_clients_;
  LinkConditions conditions_;
  std::multimap<Clock::time_point, PeerLink*> delayed_;
  Timer delay_timer_;

  std::mutex errors_mutex_;
  std::vector<std::string> errors_;
};

}  // namespace myelin::posix
