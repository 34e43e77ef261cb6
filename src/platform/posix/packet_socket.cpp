#include "platform/posix/packet_socket.h"

#include <spdlog/spdlog.h>

#include <asio/ip/v6_only.hpp>

#include "base/errors.h"

namespace myelin::posix {
namespace {

constexpr int kBufferBytes = 4 << 20;

// Linux cuts the size down to the `limit` without an error.
template <class Option, class AnySocket>
void size_buffer(AnySocket& socket, const char* limit) {
  Option size(kBufferBytes);
  socket.set_option(size);
  socket.get_option(size);
  if (size.value() >= kBufferBytes) return;
  spdlog::warn(
      "{0} holds a UDP buffer to {1} bytes, so bursts will lose packets and be late: "
      "raise it with `sysctl -w {0}={2}`",
      limit, size.value(), kBufferBytes);
}

}  // namespace

PacketSocket::PacketSocket(asio::io_context& io, const Endpoint& local, Handlers handlers)
    : socket_(io, local.protocol()), handlers_(std::move(handlers)) {
  const int descriptor = socket_.native_handle();
  close_on_exec(descriptor);
  size_buffer<Socket::receive_buffer_size>(socket_, "net.core.rmem_max");
  size_buffer<Socket::send_buffer_size>(socket_, "net.core.wmem_max");
  set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  if (local.address().is_v6()) {
    set_option(descriptor, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO);
    socket_.set_option(asio::ip::v6_only(false));
  }
  socket_.bind(local);
  for (std::size_t slot = 0; slot < kBatch; ++slot) {
    inbox_slots_[slot] = {(*inbox_)[slot].data(), kMaxPacketBytes};
    incoming_[slot].msg_hdr = {.msg_iov = &inbox_slots_[slot], .msg_iovlen = 1};
  }
  await_packets();
}

std::span<std::uint8_t> PacketSocket::add(NodeId node, const Endpoint& to, std::size_t bytes) {
  MYELIN_CHECK(bytes <= kMaxPacketBytes);
  if (outgoing_.size() == kBatch) flush();
  std::uint8_t* const slot = (*outbox_)[outgoing_.size()].data();
  if (!lost_(random_)) outgoing_.push_back({node, to, {slot, bytes}});
  return {slot, bytes};
}

void PacketSocket::flush() {
  std::array<mmsghdr, kBatch> headers;
  const std::size_t count = outgoing_.size();
  for (std::size_t index = 0; index < count; ++index) {
    Outgoing& packet = outgoing_[index];
    headers[index].msg_hdr = {.msg_name = packet.to.data(),
                              .msg_namelen = static_cast<socklen_t>(packet.to.size()),
                              .msg_iov = &packet.bytes,
                              .msg_iovlen = 1};
  }
  for (std::size_t done = 0; done < count;) {
    const int sent = ::sendmmsg(socket_.native_handle(), &headers[done], count - done, MSG_DONTWAIT);
    if (sent < 0 && errno == EMSGSIZE) handlers_.too_large(outgoing_[done].node);
    done += std::max(sent, 1);
  }
  outgoing_.clear();
}

void PacketSocket::lose(double chance, std::uint64_t seed) {
  lost_ = std::bernoulli_distribution(chance);
  random_.seed(seed);
}

void PacketSocket::await_packets() {
  socket_.async_wait(Socket::wait_read, [this](std::error_code closed) {
    if (!closed) receive();
  });
}

// One batch at a time, so that a flood cannot keep the rest of the loop from running.
void PacketSocket::receive() {
  const int count = ::recvmmsg(socket_.native_handle(), incoming_.data(), kBatch, MSG_DONTWAIT, nullptr);
  await_packets();
  for (int slot = 0; slot < count; ++slot)
    handlers_.received({(*inbox_)[slot].data(), incoming_[slot].msg_len});
}

}  // namespace myelin::posix
