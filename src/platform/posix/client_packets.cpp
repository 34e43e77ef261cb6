#include "platform/posix/client_packets.h"

#include "platform/host.h"

namespace myelin::posix {
namespace {

using SmallPacket = std::array<std::uint8_t, kMostBytesSentAhead + kPacketOverhead>;

}  // namespace

void PacketsOfClients::send(Peer client, ByteView message, PacketBatch& packets) const {
  const auto routes = routes_.read();
  if (!routes || message.size() > kMostBytesSentAhead) return;
  const auto route = routes->find(client);
  if (route == routes->end()) return;
  route->second.sealer->seal(PacketKind::kMessages, message,
                             packets.add(client, route->second.to, kPacketOverhead + message.size()));
}

void PacketsOfClients::open(Peer client, const PacketKeys& keys) {
  clients_.emplace(
      client, Client{PacketOpener(keys.incoming), {std::make_shared<PacketSealer>(keys.outgoing, kNoNode)}});
}

void PacketsOfClients::close(Peer client) {
  clients_.erase(client);
  publish_routes();
}

ByteView PacketsOfClients::receive(Peer client, std::span<std::uint8_t> packet, const Endpoint& from) {
  const auto found = clients_.find(client);
  const auto message = found == clients_.end() ? std::nullopt : found->second.opener.open(packet);
  if (!message) return {};
  if (std::exchange(found->second.route.to, from) != from) publish_routes();
  return *message;
}

void PacketsOfClients::publish_routes() {
  auto routes = std::make_unique<std::map<Peer, Route>>();
  for (const auto& [peer, client] : clients_) {
    if (client.route.to.port() != 0) routes->emplace(peer, client.route);
  }
  routes_.publish(std::move(routes));
}

PacketsOfNode::PacketsOfNode(asio::io_context& io, Endpoint node, Peer known_as, const PacketKeys& keys,
                             std::function<void(ByteView)> deliver)
    : socket_(io),
      node_(std::move(node)),
      sealer_(keys.outgoing, known_as),
      opener_(keys.incoming),
      deliver_(std::move(deliver)) {}

void PacketsOfNode::send(ByteView message) {
  if (message.size() > kMostBytesSentAhead) return;
  if (!socket_.is_open()) {
    std::error_code failed;
    std::ignore = socket_.connect(node_, failed);
    if (failed) return void(std::ignore = socket_.close(failed));
    close_on_exec(socket_.native_handle());
    await_packets();
  }
  SmallPacket room;
  const std::span packet = std::span(room).first(kPacketOverhead + message.size());
  sealer_.seal(PacketKind::kMessages, message, packet);
  ::send(socket_.native_handle(), packet.data(), packet.size(), MSG_DONTWAIT);
}

void PacketsOfNode::await_packets() {
  socket_.async_wait(asio::socket_base::wait_read, [weak = weak_from_this()](std::error_code closed) {
    if (const auto self = weak.lock(); self && !closed) self->receive();
  });
}

void PacketsOfNode::receive() {
  await_packets();
  SmallPacket room;
  const ssize_t size = ::recv(socket_.native_handle(), room.data(), room.size(), MSG_DONTWAIT);
  if (size < static_cast<ssize_t>(kPacketOverhead)) return;
  if (const auto message = opener_.open(std::span(room).first(size))) deliver_(*message);
}

void PacketsOfNodes::set(NodeId node, std::shared_ptr<PacketsOfNode> packets) {
  const std::lock_guard lock(mutex_);
  nodes_[node] = std::move(packets);
}

void PacketsOfNodes::send(NodeId node, ByteView message) {
  const std::lock_guard lock(mutex_);
  if (const std::shared_ptr<PacketsOfNode>& packets = nodes_[node]) packets->send(message);
}

}  // namespace myelin::posix
