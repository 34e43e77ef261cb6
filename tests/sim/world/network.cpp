#include "sim/world/network.h"

namespace myelin::sim {

void Network::mend(std::uint32_t from, std::uint32_t to) {
  if (const auto found = cuts_.find({from, to}); found != cuts_.end()) cuts_.erase(found);
}

bool Network::reaches(const Machine& from, const Machine& to) const {
  return to.powered() && !cuts_.contains({from.id(), to.id()});
}

Nanos Network::lag_into(Connection& connection, const Machine& from) const {
  const auto found = wires.lag_into.find(connection.other(connection.end_at(from)).machine->id());
  return found == wires.lag_into.end() ? 0 : found->second;
}

Network::Route Network::route(const Machine& from, Peer to, Channel channel) const {
  return {from.id(), to, from.id() < nodes_ && !is_client(to) ? channel : Channel::kUrgent};
}

Connection* Network::connect(Machine& from, Peer to, Channel channel) {
  const auto found = routes_.find(route(from, to, channel));
  if (found != routes_.end() && found->second->end_at(from).life == from.life()) {
    Connection& known = *found->second;
    if (known.broke == kNever) return &known;
    if (timeline_.now() < known.broke + wires.redial) return nullptr;
  }
  if (is_client(to)) return nullptr;
  MYELIN_CHECK(to < nodes_ && to != from.id());
  if (found != routes_.end()) sever(*found->second, 0);

  const auto fresh = std::make_shared<Connection>();
  const Peer caller = from.id() < nodes_ ? from.id() : next_client_++;
  fresh->ends[0] = {.machine = &from, .life = from.life(), .peer = to};
  fresh->ends[1] = {.machine = machines_[to].get(), .peer = caller};
  fresh->ends[1].last_arrival = timeline_.now() + 3 * wires.delay;  // the handshake
  if (is_client(caller)) routes_[{to, caller, Channel::kUrgent}] = fresh;
  return (routes_[route(from, to, channel)] = fresh).get();
}

void Network::send(Machine& from, Peer to, std::optional<Channel> channel, Bytes message) {
  MYELIN_CHECK(message.size() <= kMaxMessageBytes);
  Connection* connection = connect(from, to, channel.value_or(Channel::kUrgent));
  if (connection == nullptr) return;
  ++messages_;
  Random& random = timeline_.random();
  if (random.chance(wires.reset_chance)) return sever(*connection, wires.delay);

  Nanos arrival =
      timeline_.now() + wires.delay + random.between(0, wires.jitter) + lag_into(*connection, from);
  if (from.id() < nodes_ && !is_client(to)) {
    if (on_send) on_send(from.id(), to, message);
    if (random.chance(wires.loss_chance)) return;
    arrival += from.link_.delay + random.between(0, from.link_.jitter);
    if (!channel && takes_datagram(*connection, from, message.size()))
      return send_datagram(*connection, from, arrival, std::move(message));
  }
  if (random.chance(wires.stall_chance)) arrival += random.between(0, wires.stall);
  Connection::End& end = connection->other(connection->end_at(from));
  const Nanos per_kilobyte = wires.per_kilobyte + (channel == Channel::kBulk ? wires.bulk_per_kilobyte : 0);
  arrival = std::max(arrival, end.last_arrival) + per_kilobyte * static_cast<Nanos>(message.size()) / 1024;
  end.last_arrival = arrival;
  end.unread += message.size();
  end.incoming.push_back({arrival, std::move(message)});
  if (end.incoming.size() == 1) deliver_at(arrival, *connection, end);
}

// Between a client and a node.
void Network::send_ahead(Machine& from, Peer to, ByteView message) {
  const auto found = routes_.find(route(from, to, Channel::kUrgent));
  if (found == routes_.end() || message.empty() || message.size() > kMostBytesSentAhead) return;
  Connection& connection = *found->second;
  if (connection.end_at(from).life != from.life() || !takes_datagram(connection, from, message.size()))
    return;
  const Nanos arrival = timeline_.now() + wires.delay + timeline_.random().between(0, wires.jitter) +
                        lag_into(connection, from);
  send_datagram(connection, from, arrival, Bytes(message.begin(), message.end()));
}

// A real host notices a cut after a while, and turns to the connection.
bool Network::takes_datagram(Connection& connection, const Machine& from, std::size_t bytes) {
  const Connection::End& far = connection.other(connection.end_at(from));
  if (bytes > wires.datagram_bytes || far.life == 0) return false;
  return reaches(from, *far.machine) || timeline_.random().chance(0.5);
}

void Network::send_datagram(Connection& connection, const Machine& from, Nanos arrival, Bytes message) {
  Random& random = timeline_.random();
  if (random.chance(wires.datagram_loss_chance + from.link_.loss)) return;
  if (random.chance(wires.datagram_late_chance)) arrival += random.between(0, wires.stall);
  arrival += wires.per_kilobyte * static_cast<Nanos>(message.size()) / 1024;
  timeline_.at(arrival, [this, over = connection.shared_from_this(), &from, message = std::move(message)] {
    Connection::End& end = over->other(over->end_at(from));
    Machine& to = *end.machine;
    if (over->broke != kNever || !reaches(from, to) || !to.running() || end.life != to.life()) return;
    timeline_.add_to_trace(message);
    end.unread += message.size();
    to.take_datagram({.peer = end.peer, .message = message, .over = over});
  });
}

void Network::deliver_at(Nanos time, Connection& connection, Connection::End& end) {
  timeline_.at(time, [this, kept = connection.shared_from_this(), &end] { deliver(*kept, end); });
}

void Network::deliver(Connection& connection, Connection::End& end) {
  if (end.incoming.empty()) return;
  Machine& to = *end.machine;
  if (!reaches(*connection.other(end).machine, to)) {
    const Nanos waited = timeline_.now() - end.incoming.front().arrival;
    if (waited >= wires.timeout) return sever(connection, 0);
    const Nanos backoff = std::clamp(waited, kMillisecond, 200 * kMillisecond);
    return deliver_at(timeline_.now() + backoff, connection, end);
  }
  if (end.life == 0 && to.running()) end.life = to.life();
  if (!to.running() || end.life != to.life()) return sever(connection, wires.delay);

  while (!end.incoming.empty() && end.incoming.front().arrival <= timeline_.now()) {
    Bytes& message = end.incoming.front().message;
    timeline_.add_to_trace(message);
    to.take({.peer = end.peer, .message = std::move(message), .over = connection.shared_from_this()});
    end.incoming.pop_front();
  }
  if (!end.incoming.empty()) deliver_at(end.incoming.front().arrival, connection, end);
}

void Network::sever(Connection& connection, Nanos notice) {
  if (connection.broke != kNever) return;
  connection.broke = timeline_.now();
  for (Connection::End& end : connection.ends) {
    end.incoming.clear();
    const bool hears = reaches(*connection.other(end).machine, *end.machine) || notice == 0;
    timeline_.after(hears ? notice : wires.timeout,
                    [this, to = end.machine, life = end.life, peer = end.peer] {
                      if (is_client(peer)) routes_.erase({to->id(), peer, Channel::kUrgent});
                      if (to->life() == life) to->take({.peer = peer});
                    });
  }
}

std::size_t Network::backlog(Machine& from, Peer to, Channel channel) {
  const auto found = routes_.find(route(from, to, channel));
  if (found == routes_.end() || found->second->broke != kNever) return 0;
  Connection::End& near = found->second->end_at(from);
  const std::size_t unread = near.life == from.life() ? found->second->other(near).unread : 0;
  return unread - std::min(unread, wires.buffer);
}

bool Network::read(Connection& connection, const Machine& reader, std::size_t bytes) {
  Connection::End& end = connection.end_at(reader);
  end.unread -= bytes;
  return !end.deaf;
}

void Network::refuse(Connection& connection, const Machine& reader, const DecodeError& error) {
  Connection::End& end = connection.end_at(reader);
  end.deaf = true;
  sever(connection, wires.delay);
  if (on_refusal) on_refusal(*connection.other(end).machine, reader, error);
}

void Network::reset(std::uint32_t one, std::uint32_t another) {
  for (const auto& [key, connection] : routes_) {
    const auto& [caller, callee] = connection->ends;
    if (std::minmax({caller.machine->id(), callee.machine->id()}) == std::minmax({one, another})) {
      sever(*connection, wires.delay);
    }
  }
}

// What the process had sent may still arrive.
void Network::close_all(const Machine& machine, bool tell_peers) {
  for (const auto& [key, connection] : routes_) {
    if (connection->end_at(machine).machine != &machine || connection->broke != kNever) continue;
    const Nanos delay =
        tell_peers ? timeline_.random().between(0, wires.delay + wires.jitter) : wires.timeout;
    timeline_.after(delay, [this, kept = connection] { sever(*kept, wires.delay); });
  }
}

}  // namespace myelin::sim
