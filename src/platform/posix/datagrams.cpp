#include "platform/posix/datagrams.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"

namespace myelin::posix {

Datagrams::Datagrams(std::size_t nodes, bool has_socket, std::uint64_t seed,
                     std::function<void(Peer, ByteView)> deliver)
    : has_socket_(has_socket), deliver_(std::move(deliver)), paths_(nodes), random_(seed), last_due_(nodes) {}

bool Datagrams::try_to_send(Peer to, ByteView message, Nanos now, PacketBatch& packets) {
  if (is_client(to) || impaired_) return false;
  const auto path = paths_[to].read();
  const auto add_packet = [&](std::size_t bytes) { return packets.add(to, path->route.to, bytes); };
  return path && path->packets.try_to_send(message, now, std::ref(add_packet));
}

Nanos Datagrams::least_delay(const Messages& messages) const {
  return std::ranges::any_of(messages, is_client, &Messages::value_type::first) ? 0 : least_delay_.load();
}

void Datagrams::open(NodeId node, const Route& route) {
  if (!has_socket_) return;
  paths_end_ = std::max(paths_end_, node + 1);
  paths_[node].publish(
      std::make_unique<Path>(route, repetition_, std::bind_front(std::cref(deliver_), node)));
}

void Datagrams::close(NodeId node) { paths_[node].publish(nullptr); }

void Datagrams::receive_notice(NodeId node, ByteView notice) {
  try {
    MYELIN_WELL_FORMED(path_to(node) != nullptr);
    path_to(node)->packets.receive_notice(notice);
  } catch (const DecodeError& error) {
    overflow_to(node).fault = error.what();
  }
}

void Datagrams::narrow(NodeId node) {
  if (Path* path = path_to(node)) path->packets.narrow();
}

void Datagrams::impair(const LinkConditions& conditions) {
  conditions_ = conditions;
  impaired_ = conditions.delays() || conditions.loss > 0;
  least_delay_ = conditions.delay;
}

void Datagrams::acknowledge(Peer peer, std::size_t bytes) {
  if ((unacknowledged_[peer] -= bytes) == 0) unacknowledged_.erase(peer);
}

std::size_t Datagrams::backlog(Peer to) const {
  const auto found = unacknowledged_.find(to);
  return found == unacknowledged_.end() ? 0 : found->second;
}

Datagrams::Overflow& Datagrams::overflow_to(Peer peer) {
  return overflows_.emplace_back(peer, path_to(peer) != nullptr ? path_to(peer)->route.number : 0);
}

void Datagrams::receive(std::span<std::uint8_t> packet, Nanos now) {
  const auto header = peek_header(packet);
  if (!header || header->sender >= paths_.size() || path_to(header->sender) == nullptr) return;
  Overflow& overflow = overflow_to(header->sender);
  try {
    path_to(header->sender)->packets.receive(packet, overflow.messages, now);
  } catch (const DecodeError& error) {
    overflow.fault = error.what();
  }
  check_silence_at_ = std::min(check_silence_at_, now + PacketPath::kListenTime);
}

void Datagrams::check_silence(Nanos now) {
  check_silence_at_ = kNever;
  for (NodeId node = 0; node < paths_end_; ++node) {
    if (path_to(node) == nullptr || !path_to(node)->packets.listening()) continue;
    path_to(node)->packets.check_arrivals(overflow_to(node).messages);
    check_silence_at_ = now + PacketPath::kListenTime;
  }
}

void Datagrams::transmit(Peer to, Bytes message, Nanos now, PacketBatch& packets) {
  SendQueue& stream = overflow_to(to).messages;
  Path* const path = path_to(to);
  if (path == nullptr) return stream.push(std::move(message));
  path->packets.send(std::move(message), stream, now, [&](std::size_t bytes) {
    if (conditions_.loss == 0 || !std::bernoulli_distribution(conditions_.loss)(random_))
      return packets.add(to, path->route.to, bytes);
    lost_packet_.resize(bytes);
    return std::span(lost_packet_);
  });
  if (path->packets.blocked() && !std::exchange(path->warned, true)) {
    spdlog::warn("UDP does not reach {}:{}, so frames go by TCP, which is slower",
                 path->route.to.address().to_string(), path->route.to.port());
  }
}

void Datagrams::send(Messages messages, Nanos sent) {
  // One delay for them all, so that their packets share a system call as they do without one.
  const bool delays = conditions_.delays() && !messages.empty();
  const Nanos due =
      delays ? sent + conditions_.delay + std::uniform_int_distribution<Nanos>(0, conditions_.jitter)(random_)
             : sent;
  for (auto& message : messages) {
    if (delays && !is_client(message.first)) {
      last_due_[message.first] = std::max(last_due_[message.first], due);
      delayed_.emplace(last_due_[message.first], std::move(message));
    } else {
      outgoing_.push_back(std::move(message));
    }
  }
}

Nanos Datagrams::flush(Nanos now, PacketBatch& packets, std::vector<Overflow>& overflows) {
  for (; !delayed_.empty() && delayed_.begin()->first <= now; delayed_.erase(delayed_.begin()))
    outgoing_.push_back(std::move(delayed_.begin()->second));
  for (auto& [to, message] : outgoing_) transmit(to, std::move(message), now, packets);
  outgoing_.clear();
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
