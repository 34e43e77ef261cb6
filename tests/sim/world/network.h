#pragma once

#include <optional>
#include <set>

#include "base/errors.h"
#include "sim/world/machine.h"

namespace myelin::sim {

struct Wires {
  Nanos delay = 500 * kMicrosecond;  // one way
  Nanos jitter = 200 * kMicrosecond;
  Nanos per_kilobyte = kMicrosecond;
  Nanos bulk_per_kilobyte = 0;  // on top of that, since the bulk channel is paced
  double loss_chance = 0;       // that a message between nodes vanishes, and nobody is told
  double reset_chance = 0;      // that sending one breaks its connection
  double stall_chance = 0;      // that it holds up its connection, by up to `stall`
  Nanos stall = 200 * kMillisecond;
  Nanos timeout = 2 * kSecond;       // after which a connection that makes no progress breaks
  Nanos redial = 10 * kMillisecond;  // for so long after a break, messages are dropped
  std::size_t buffer = 64 << 10;     // the unread bytes that a connection takes before there is a backlog
  std::map<std::uint32_t, Nanos> lag_into{};  // by machine: all that it gets takes so much longer
  double datagram_loss_chance = 0;
  double datagram_late_chance = 0;    // that one takes up to `stall` longer, and is overtaken
  std::size_t datagram_bytes = 1400;  // a larger one goes over the urgent connection
};

// As with TCP, messages wait in order behind a cut, and a break loses those that have not arrived.
struct Connection : std::enable_shared_from_this<Connection> {
  struct Packet {
    Nanos arrival = 0;
    Bytes message;
  };
  struct End {
    Machine* machine = nullptr;
    std::uint64_t life = 0;  // of the process that has it; 0 until the callee has accepted
    Peer peer = 0;           // what it calls the other end
    std::deque<Packet> incoming{};
    std::size_t unread = 0;
    Nanos last_arrival = 0;
    bool deaf = false;  // it closed the connection itself
  };

  End& end_at(const Machine& machine) { return ends[ends[0].machine == &machine ? 0 : 1]; }
  End& other(const End& end) { return ends[&end == ends.data() ? 1 : 0]; }

  std::array<End, 2> ends;  // the caller, then the callee
  Nanos broke = kNever;
};

// Machines below `nodes` are nodes, and the others clients. A node sends to another over a connection of its
// own for each channel. A client has one to each node, for both directions.
class Network {
 public:
  Network(Timeline& timeline, const std::vector<std::unique_ptr<Machine>>& machines, std::uint32_t nodes)
      : timeline_(timeline), machines_(machines), nodes_(nodes) {}

  Wires wires;

  // One way. Cuts add up: each needs its own mend.
  void cut(std::uint32_t from, std::uint32_t to) { cuts_.emplace(from, to); }
  void mend(std::uint32_t from, std::uint32_t to);
  void mend_all() { cuts_.clear(); }
  // Breaks the connections between two machines.
  void reset(std::uint32_t one, std::uint32_t another);

  // Called when an actor throws DecodeError.
  std::function<void(const Machine& from, const Machine& to, const DecodeError&)> on_refusal;
  // Called for each message between nodes.
  std::function<void(std::uint32_t from, std::uint32_t to, ByteView message)> on_send;
  std::uint64_t messages() const { return messages_; }

 private:
  friend class Machine;
  friend class TickLoop;
  using Route = std::tuple<std::uint32_t, Peer, Channel>;

  // Without a channel it is a datagram.
  void send(Machine& from, Peer to, std::optional<Channel> channel, Bytes message);
  void send_ahead(Machine& from, Peer to, ByteView message);
  std::size_t backlog(Machine& from, Peer to, Channel channel);
  bool read(Connection& connection, const Machine& reader, std::size_t bytes);
  void refuse(Connection& connection, const Machine& reader, const DecodeError& error);
  void close_all(const Machine& machine, bool tell_peers);

  Nanos lag_into(Connection& connection, const Machine& from) const;
  Route route(const Machine& from, Peer to, Channel channel) const;
  Connection* connect(Machine& from, Peer to, Channel channel);
  bool reaches(const Machine& from, const Machine& to) const;
  bool takes_datagram(Connection& connection, const Machine& from, std::size_t bytes);
  void send_datagram(Connection& connection, const Machine& from, Nanos arrival, Bytes message);
  void deliver_at(Nanos time, Connection& connection, Connection::End& end);
  void deliver(Connection& connection, Connection::End& end);
  void sever(Connection& connection, Nanos notice);

  Timeline& timeline_;
  const std::vector<std::unique_ptr<Machine>>& machines_;
  std::uint32_t nodes_;
  std::map<Route, std::shared_ptr<Connection>> routes_;
  std::multiset<std::pair<std::uint32_t, std::uint32_t>> cuts_;
  Peer next_client_ = kFirstClient;
  std::uint64_t messages_ = 0;
};

}  // namespace myelin::sim
