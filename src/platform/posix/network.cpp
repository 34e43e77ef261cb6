#include "platform/posix/network.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"
#include "platform/posix/descriptor_budget.h"
#include "platform/posix/thread.h"

namespace myelin::posix {
namespace {

constexpr std::size_t kMaxClients = 1024;

}  // namespace

Network::Network(asio::io_context& io, const HostOptions& options, std::uint64_t seed,
                 std::function<void(Peer, ByteView)> received, std::function<void(Peer)> disconnected)
    : addresses_(options.nodes),
      random_(seed),
      station_{.io = io,
               .tls = TlsContext(options.key),
               .self = options.self,
               .name = options.self == kNoNode ? "" : addresses_.at(options.self).name,
               .incarnation = random_(),
               .received = std::move(received),
               .disconnected = std::move(disconnected),
               .note_error = std::bind_front(&Network::note_error, this),
               .has_present_to_send = std::bind_front(&Network::has_present_to_send, this)},
      links_(addresses_.size()),
      delay_timer_(io),
      errors_(addresses_.size()) {
  if (options.self == kNoNode) return;
  listener_.emplace(io, addresses_.at(options.self), station_.tls, station_.handshakes,
                    std::bind_front(&Network::answer, this));
}

Endpoint Network::local() const {
  MYELIN_CHECK(listener_.has_value());
  return {listener_->address(), addresses_[station_.self].port};
}

void Network::carry(Datagrams::Overflow& overflow) {
  if (!is_client(overflow.peer)) return link(overflow.peer, Channel::kUrgent).carry(overflow);
  if (const auto client = clients_.find(overflow.peer); client != clients_.end()) {
    if (!overflow.fault.empty()) {
      client->second->abandon();
      return forget_client(overflow.peer);
    }
    client->second->queue().splice(overflow.messages);
    client->second->flush();
  }
}

PeerLink& Network::link(NodeId node, Channel channel) {
  MYELIN_CHECK(node < links_.size() && node != station_.self);
  if (station_.self == kNoNode) channel = Channel::kUrgent;
  auto& link = links_[node][static_cast<std::size_t>(channel)];
  if (!link) link = std::make_unique<PeerLink>(station_, node, channel, addresses_[node]);
  return *link;
}

void Network::send(Peer to, Channel channel, Bytes message) {
  if (!is_client(to)) {
    PeerLink& target = link(to, channel);
    if (target.push(std::move(message))) unflushed_links_.push_back(&target);
  } else if (const auto client = clients_.find(to); client != clients_.end()) {
    client->second->queue().push(std::move(message));
    if (std::ranges::find(unflushed_clients_, to) == unflushed_clients_.end())
      unflushed_clients_.push_back(to);
  }
}

// A connection may close here, and its handler send more, so the lists can grow meanwhile.
void Network::flush() {
  std::optional<Clock::time_point> due;
  if (conditions_.delays() && !unflushed_links_.empty()) {
    const Nanos jitter = std::uniform_int_distribution<Nanos>(0, conditions_.jitter)(random_);
    due = Clock::now() + std::chrono::nanoseconds(conditions_.delay + jitter);
  }
  const bool earliest = due && (delayed_.empty() || *due < delayed_.begin()->first);
  for (std::size_t index = 0; index < unflushed_links_.size(); ++index) {
    if (due) delayed_.emplace(*due, unflushed_links_[index]);
    unflushed_links_[index]->flush(due);
  }
  if (earliest) await_delayed();
  unflushed_links_.clear();
  for (const Peer peer : std::exchange(unflushed_clients_, {})) {
    if (const auto client = clients_.find(peer); client != clients_.end()) client->second->flush();
  }
}

void Network::await_delayed() {
  delay_timer_.expires_at(delayed_.begin()->first);
  delay_timer_.async_wait([this](std::error_code moved) {
    if (moved) return;
    const auto now = Clock::now();
    for (; !delayed_.empty() && delayed_.begin()->first <= now; delayed_.erase(delayed_.begin()))
      delayed_.begin()->second->release(now);
    if (!delayed_.empty()) await_delayed();
  });
}

std::size_t Network::backlog(Peer to, Channel channel) {
  if (!is_client(to)) return link(to, channel).backlog();
  const auto client = clients_.find(to);
  return client == clients_.end() ? 0 : client->second->backlog();
}

std::uint64_t Network::bytes_received(Peer from, Channel channel) {
  if (!is_client(from)) return link(from, channel).bytes_received();
  const auto client = clients_.find(from);
  return client == clients_.end() ? 0 : client->second->bytes_received();
}

bool Network::add_peer(const Address& address) {
  if (addresses_.size() >= kMaxNodes) return false;
  addresses_.push_back(address);
  links_.emplace_back();
  const std::lock_guard lock(errors_mutex_);
  errors_.emplace_back();
  return true;
}

void Network::move_peer(NodeId node, const Address& address) {
  addresses_.at(node) = address;
  for (const auto& link : links_[node]) {
    if (link) link->move_to(address);
  }
}

bool Network::has_present_to_send() const {
  return std::ranges::any_of(links_, [](const auto& to_node) {
    return std::ranges::any_of(std::array{Channel::kUrgent, Channel::kBulk, Channel::kInputLog},
                               [&](Channel channel) {
                                 const auto& link = to_node[static_cast<std::size_t>(channel)];
                                 return link && link->awaits_the_wire();
                               });
  });
}

void Network::impair_links(const LinkConditions& conditions) {
  MYELIN_CHECK(conditions.delay >= 0 && conditions.jitter >= 0 && conditions.loss >= 0 &&
               conditions.loss <= 1);
  if (station_.self != kNoNode) conditions_ = conditions;
  if (station_.ticks != nullptr)
    station_.ticks->with_datagrams([conditions](Datagrams& datagrams) { datagrams.impair(conditions); });
}

void Network::answer(const std::shared_ptr<Connection>& connection, const Greeting& greeting) {
  const bool from_client = greeting.from == kNoNode;
  const auto caller = std::ranges::find(addresses_, greeting.from_name, &Address::name);
  if (!greeting.is_of_this_release() || greeting.to_name != station_.name ||
      (!from_client && caller == addresses_.end())) {
    // The caller explains the mismatch.
    connection->greet(station_.greeting(kNoNode, {}, greeting.channel));
    throw DecodeError("the call was meant for another node, cluster or release");
  }
  if (from_client) {
    admit_client(connection);
    return;
  }
  const NodeId node = caller - addresses_.begin();
  MYELIN_WELL_FORMED(node != station_.self && greeting.channel <= Channel::kPast);
  link(node, greeting.channel).answer(connection, greeting);
}

void Network::admit_client(const std::shared_ptr<Connection>& connection) {
  if (clients_.size() >= descriptor_budget(kMaxClients, 2) || next_client_ == kNoNode)
    throw DecodeError("too many clients");
  const Peer peer = next_client_++;
  clients_.emplace(peer, connection);
  station_.ticks->open_client(peer, packet_keys(connection->tls(), Side::kCallee));
  connection->greet(station_.greeting(peer, {}, Channel::kUrgent));
  connection->establish(
      kClientTolerance, [this, peer](ByteView message) { station_.received(peer, message); },
      [this, peer](const std::string&) { forget_client(peer); });
}

void Network::forget_client(Peer peer) {
  clients_.erase(peer);
  station_.ticks->close_client(peer);
  station_.disconnected(peer);
}

void Network::note_error(NodeId node, const std::string& reason) {
  const Address& address = addresses_[node];
  const std::lock_guard lock(errors_mutex_);
  errors_[node] = reason.empty() || address.port == 0
                      ? reason
                      : fmt::format("{}:{}: {}", address.host, address.port, reason);
}

std::string Network::connection_error(NodeId node) {
  const std::lock_guard lock(errors_mutex_);
  return errors_.at(node);
}

}  // namespace myelin::posix
