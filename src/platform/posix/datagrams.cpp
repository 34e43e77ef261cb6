#include "platform/posix/datagrams.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"

namespace myelin::posix {

Datagrams::Datagrams(std::size_t nodes, bool has_socket, std::uint64_t seed,
                     std::function<void(Peer, ByteView)> deliver)
    : has_socket_(has_socket), deliver_(std::move(deliver)), paths_(nodes), random_(seed), last_due_(nodes) {}

void Datagrams::open(NodeId node, const Route& route) {
  if (!has_socket_) return;
  paths_[node] = std::make_unique<Path>(route);
  paths_[node]->packets.emplace(
      route.known_as, route.outgoing, route.incoming, repetition_,
      PacketPath::Wire{.add_packet = [this, node](std::size_t bytes) { return add_packet(node, bytes); },
                       .largest_packet = [this, node] { return paths_[node]->route.largest_packet; },
                       .deliver = [this, node](ByteView message) { deliver_(node, message); }});
}

void Datagrams::close(NodeId node) { paths_[node].reset(); }

void Datagrams::receive_notice(NodeId node, ByteView notice) {
  MYELIN_WELL_FORMED(paths_[node] != nullptr);
  paths_[node]->packets->receive_notice(notice);
}

void Datagrams::narrow(NodeId node) {
  if (!paths_[node]) return;
  std::size_t& largest = paths_[node]->route.largest_packet;
  largest = std::min(largest, PacketPath::kSmallProbeBytes);
  paths_[node]->packets->distrust();
}

void Datagrams::acknowledge(Peer peer, std::size_t bytes) {
  if ((unacknowledged_[peer] -= bytes) == 0) unacknowledged_.erase(peer);
}

std::size_t Datagrams::backlog(Peer to) const {
  const auto found = unacknowledged_.find(to);
  return found == unacknowledged_.end() ? 0 : found->second;
}

std::span<std::uint8_t> Datagrams::add_packet(NodeId node, std::size_t bytes) {
  if (conditions_.loss == 0 || !std::bernoulli_distribution(conditions_.loss)(random_))
    return batch_->add(node, paths_[node]->route.to, bytes);
  lost_packet_.resize(bytes);
  return lost_packet_;
}

Datagrams::Overflow& Datagrams::overflow_to(Peer peer) {
  const std::uint64_t path = !is_client(peer) && paths_[peer] ? paths_[peer]->route.number : 0;
  return overflows_.emplace_back(peer, path);
}

void Datagrams::receive(std::span<std::uint8_t> packet, Nanos now) {
  const auto header = peek_header(packet);
  if (!header || header->sender >= paths_.size() || !paths_[header->sender]) return;
  Overflow& overflow = overflow_to(header->sender);
  try {
    paths_[header->sender]->packets->receive(packet, overflow.messages, now);
  } catch (const DecodeError& error) {
    overflow.fault = error.what();
  }
  check_silence_at_ = std::min(check_silence_at_, now + PacketPath::kListenTime);
}

void Datagrams::check_silence(Nanos now) {
  check_silence_at_ = kNever;
  for (NodeId node = 0; node < paths_.size(); ++node) {
    if (!paths_[node] || !paths_[node]->packets->listening()) continue;
    paths_[node]->packets->check_silence(overflow_to(node).messages);
    check_silence_at_ = now + PacketPath::kListenTime;
  }
}

void Datagrams::transmit(Peer to, Bytes message, Nanos now) {
  SendQueue& stream = overflow_to(to).messages;
  if (is_client(to) || !paths_[to]) return stream.push(std::move(message));
  Path& path = *paths_[to];
  path.packets->send({&message, 1}, stream, now);
  if (path.packets->blocked() && !std::exchange(path.warned, true)) {
    spdlog::warn("UDP does not reach {}:{}, so frames go by TCP, which is slower",
                 path.route.to.address().to_string(), path.route.to.port());
  }
}

Nanos Datagrams::flush(Nanos now, PacketBatch& packets, std::vector<Overflow>& overflows) {
  batch_ = &packets;
  // One delay for the whole turn, so that its packets share a system call as they do without one.
  const bool delays = conditions_.delays() && !outgoing_.empty();
  const Nanos due = delays ? now + conditions_.delay_without_jitter(now) +
                                 std::uniform_int_distribution<Nanos>(0, conditions_.jitter)(random_)
                           : now;
  for (auto& [to, message] : outgoing_) {
    if (delays && !is_client(to)) {
      delayed_.emplace(last_due_[to] = std::max(last_due_[to], due), std::pair(to, std::move(message)));
    } else {
      transmit(to, std::move(message), now);
    }
  }
  outgoing_.clear();
  for (; !delayed_.empty() && delayed_.begin()->first <= now; delayed_.erase(delayed_.begin()))
    transmit(delayed_.begin()->second.first, std::move(delayed_.begin()->second.second), now);
  if (now >= check_silence_at_) check_silence(now);

  for (Overflow& overflow : overflows_) {
    if (overflow.messages.empty() && overflow.fault.empty()) continue;
    unacknowledged_[overflow.peer] += overflow.messages.bytes();
    overflows.push_back(std::move(overflow));
  }
  overflows_.clear();
  return std::min(check_silence_at_, delayed_.empty() ? kNever : delayed_.begin()->first);
}

}  // namespace myelin::posix
